"""Lightning, the Hugging Face Trainer and Accelerate, resumed from every kind of checkpoint."""

import gc
import json
import os
import pickle
import runpy
import weakref
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext, suppress
from functools import partial
from itertools import chain, islice, pairwise, product
from pathlib import Path
from queue import Queue
from tempfile import TemporaryDirectory
from threading import Thread, current_thread
from unittest.mock import Mock, patch

import pytest
import torch
from torch.utils.data import DataLoader, Subset

import reshuffle
from cluster import in_parallel
from reshuffle.torch import Dataset, EpochLoader
from stop_and_resume import WRAPPERS, fetch_ahead
from test_dataset import run_group
from test_epoch_loader import EPOCHS, Loop, Model, accelerated, copies, fetch_on_a_thread, numbers_in, open_dataset, order, samples_before  # noqa: F401

def test_accelerate_steps_at_the_last_batch_of_each_epoch(open_dataset):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True, gradient_accumulation_steps=5)
    loader, steps = prepare(accelerator, DataLoader(open_dataset(), 8)), []
    for _ in range(EPOCHS):
        for number, _ in enumerate(loader, 1):
            with accelerator.accumulate():
                steps += [number] * accelerator.sync_gradients
    assert steps == [5, 10, 13] * EPOCHS


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize("limit", [{}, {"max_steps": 1000}])
def test_lightning_resumes_from_every_checkpoint(open_dataset, order, tmp_path, validates, limit):
    import lightning

    from reshuffle.lightning import DataModule

    class Module(lightning.LightningModule):
        def __init__(self, fail_after=None):
            super().__init__()
            self.model, self.fail_after = Model(), fail_after

        def training_step(self, batch):
            if len(self.model.trained_on) == self.fail_after:
                raise ZeroDivisionError
            return self.model(**batch)

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            assert self.trainer.estimated_stepping_batches  # which makes Lightning ask for the loader early
            return torch.optim.SGD(self.parameters())

    class Data(DataModule):
        def val_dataloader(self):
            return [0]

    class SaveEverywhere(lightning.Callback):
        def save(self, trainer, module, *_):
            path = tmp_path / f"{len(saved)}.ckpt"
            trainer.save_checkpoint(path)
            saved[path] = len(module.model.trained_on)

        on_train_epoch_start = on_train_batch_end = on_validation_end = on_train_epoch_end = save
        on_train_end = on_exception = save

    def fit(module, batch_size, checkpoint=None, callbacks=None):
        trainer = lightning.Trainer(
            accelerator="cpu",
            max_epochs=EPOCHS,
            callbacks=callbacks,
            limit_val_batches=int(validates),
            barebones=True,
            **limit,
        )
        trainer.fit(module, Data(DataLoader(open_dataset(), batch_size)), ckpt_path=checkpoint)
        return module.model.trained_on

    saved = {}
    with pytest.raises(ZeroDivisionError):
        fit(Module(fail_after=101 + 80), 40, callbacks=SaveEverywhere())
    assert fit(Module(), 40, callbacks=SaveEverywhere()) == order
    for checkpoint, trained in saved.items():
        for batch_size in (15, 40, 60):
            assert fit(Module(), batch_size, checkpoint) == order[trained:], (checkpoint.name, batch_size)


@pytest.mark.filterwarnings("ignore")
def test_the_hugging_face_trainer_resumes_from_every_checkpoint(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(batch_size, checkpoint=None, **options):
        arguments = TrainingArguments(
            tmp_path,
            use_cpu=True,
            num_train_epochs=EPOCHS,
            per_device_train_batch_size=batch_size,
            gradient_accumulation_steps=2,
            save_strategy="no" if checkpoint else "steps",
            save_steps=1,
            disable_tqdm=True,
            **options,
        )
        trainer = Trainer(Model(), arguments, train_dataset=open_dataset())
        trainer.train(checkpoint)
        assert trainer.state.global_step == trainer.state.max_steps
        return trainer.model.trained_on

    assert train(20) == order
    for step, trained in enumerate([40, 80, 101, 141, 181], 1):
        for batch_size in (7, 20, 60):
            assert train(batch_size, tmp_path / f"checkpoint-{step}") == order[trained:], (step, batch_size)
    assert train(20, True, restore_callback_states_from_checkpoint=True) == []
    # Four steps were taken, and an epoch now has eight, so counting from the steps would end too soon.
    assert len(train(7, tmp_path / "checkpoint-4", max_steps=11)) == 61 + 2 * 14


def peek_in_a_split_model(rank, socket):
    import lightning
    import transformers

    import reshuffle.transformers
    from reshuffle.lightning import DataModule

    def make_dataset():
        return Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})

    def peek(loader):
        """On each rank alone, and then on both beyond a peek. Returns the samples of the first batches."""
        for turn in range(2):
            if rank == turn:
                first = numbers_in(islice(loader, 3))
            torch.distributed.barrier()
        assert numbers_in(islice(loader, 4))[: len(first)] == first
        return first

    def check(model, peeks):
        by_rank = [None] * 2
        torch.distributed.all_gather_object(by_rank, model.trained_on)
        assert by_rank[0] == by_rank[1]
        epochs = [model.trained_on[:102], model.trained_on[102:]]
        assert [set(it) for it in epochs] == [set(range(101))] * EPOCHS
        assert peeks == [it[:24] for it in epochs]

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model, self.peeks = Model(), []

        def on_train_epoch_start(self):
            self.peeks.append(peek(self.trainer.train_dataloader))

        def training_step(self, batch):
            return self.model(**batch)

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters())

    class Peeking(transformers.TrainerCallback):
        def on_step_end(self, _arguments, state, _control, train_dataloader, **_):
            if state.global_step % len(train_dataloader) == 5:
                peeks.append(peek(train_dataloader))

    # Each framework takes itself for alone, and the loader both ranks for one replica.
    with patch("reshuffle.lightning._data_parallel_rank", return_value=0):
        module, trainer = Module(), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=EPOCHS)
        trainer.fit(module, DataModule(DataLoader(make_dataset(), 8)))
        check(module.model, module.peeks)
    with patch("reshuffle.transformers.data_parallel_rank", return_value=0), TemporaryDirectory() as folder:
        options = {"use_cpu": True, "save_strategy": "no", "num_train_epochs": EPOCHS, "report_to": []}
        model, peeks, arguments = Model(), [], transformers.TrainingArguments(folder, **options)
        data = {"train_dataset": make_dataset(), "callbacks": [Peeking]}
        reshuffle.transformers.Trainer(model, arguments, **data).train()
        check(model, peeks)


def test_a_trainers_hook_may_peek_on_one_rank_of_a_split_model(up, tmp_path):
    cluster = up(2)
    run_group(tmp_path, peek_in_a_split_model, [cluster.socket(name) for name in cluster.workers])


def pack_in_a_split_model(folder, can_be_pickled, batch_size, rank, socket):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    rest = []

    def pack(items):
        """Hands on rows of three, and carries the rest into the next batch."""
        rest.extend(it["x"] for it in items)
        return {"x": torch.tensor([rest.pop(0) for _ in range(len(rest) // 3 * 3)])}

    extra = None if can_be_pickled else memoryview(b"")
    dataset = Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem), "y": extra})
    with patch("reshuffle.lightning._data_parallel_rank", return_value=0):
        module, trainer = Plain(Model()), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1)
        trainer.fit(module, DataModule(DataLoader(dataset, batch_size, collate_fn=pack)))
    (folder / f"{rank}.json").write_text(json.dumps(module.model.trained_on))


def expect_each_packed_once(up, folder, *, can_be_pickled, batch_size=40):
    pack = partial(pack_in_a_split_model, folder, can_be_pickled, batch_size)
    run_group(folder, pack, [up(1).socket("w0")] * 2)
    first, second = (json.loads((folder / f"{rank}.json").read_text()) for rank in range(2))
    assert first == second
    assert len(first) == len(set(first)) == 99


def test_a_split_models_collate_fn_gets_each_sample_once(up, tmp_path):
    expect_each_packed_once(up, tmp_path, can_be_pickled=True)


@pytest.mark.parametrize("batch_size", [8, 40])
def test_a_split_models_collate_fn_gets_each_sample_once_that_cannot_be_pickled(up, tmp_path, batch_size):
    expect_each_packed_once(up, tmp_path, can_be_pickled=False, batch_size=batch_size)


def mask_in_a_split_model(folder, wrap, rank, socket):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Module(Plain):
        def on_train_epoch_start(self):
            if rank:
                next(iter(self.trainer.train_dataloader))

    class Data(DataModule):
        def train_dataloader(self):
            return wrap(super().train_dataloader())

    def mask(items):
        return {"x": torch.randint(100, (len(items),), generator=generator)}

    generator, dataset = torch.Generator().manual_seed(rank), Dataset(socket, tail="pad")
    with patch("reshuffle.lightning._data_parallel_rank", return_value=0):
        module, trainer = Module(Model()), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1)
        trainer.fit(module, Data(DataLoader(dataset, 40, collate_fn=mask)))
    (folder / f"{rank}.json").write_text(json.dumps(module.model.trained_on))


def test_a_split_models_ranks_get_the_same_random_batches_through_a_wrapper(up, tmp_path):
    run_group(tmp_path, partial(mask_in_a_split_model, tmp_path, Wrapper), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def test_a_split_models_ranks_get_the_same_random_batches_through_a_thread(up, tmp_path):
    run_group(tmp_path, partial(mask_in_a_split_model, tmp_path, OnAThread), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def mask_under_a_trainer_that_fetches_itself(folder, rank, socket):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Fetching(Trainer):
        def get_batch_samples(self, batches, count, _device):
            return list(islice(batches, count)), None

    def mask(items):
        return {"x": torch.randint(100, (len(items),), generator=generator)}

    generator = torch.Generator().manual_seed(rank)
    dataset, model = Dataset(socket, tail="pad", transform=lambda *_: {"x": 0}), Model()
    arguments = TrainingArguments(folder, use_cpu=True, save_strategy="no", num_train_epochs=1)
    with patch("reshuffle.transformers.data_parallel_rank", return_value=0):
        Fetching(model, arguments, train_dataset=dataset, data_collator=mask).train()
    (folder / f"{rank}.json").write_text(json.dumps(model.trained_on))


def test_a_split_models_ranks_get_the_same_random_batches_if_a_subclass_fetches_them(up, tmp_path):
    run_group(tmp_path, partial(mask_under_a_trainer_that_fetches_itself, tmp_path), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


@pytest.fixture
def lightning_parts(open_dataset):
    """Makers of a Trainer, of a module whose `model` records what it trains on, and of a data module."""
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Module(Plain):
        def __init__(self):
            super().__init__(Model())
            self.lr = 0.01

        def validation_step(self, batch):
            pass

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), self.lr)

    class Data(DataModule):
        def val_dataloader(self):
            return [0]

    def trainer(**options):
        return lightning.Trainer(accelerator="cpu", barebones=True, **{"max_epochs": EPOCHS} | options)

    return trainer, Module, lambda: Data(DataLoader(open_dataset(), 8))


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("steps", [3, 13, 20])
def test_lightning_goes_on_with_an_epoch_that_a_stop_cut_short(lightning_parts, order, tmp_path, steps):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, resumed, data = make_trainer(max_steps=steps), make_module(), make_module(), make_data()
    trainer.fit(module, data)
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order

    trainer.fit_loop.epoch_loop.max_steps = -1
    trainer.fit(module, data)
    assert module.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("between", ["another validates", "another fits", "other data"])
def test_lightning_saves_the_position_of_the_trainer_that_saves(lightning_parts, order, tmp_path, between):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, resumed, data = make_trainer(max_steps=17), make_module(), make_module(), make_data()
    trainer.fit(module, data)
    if between == "another validates":
        make_trainer().validate(module, data, verbose=False)
    elif between == "another fits":
        make_trainer(max_steps=2).fit(make_module(), data)
    else:
        trainer.validate(module, make_data(), verbose=False)
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
def test_another_fit_goes_on_also_with_a_new_data_module(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, first = make_trainer(), make_module(), make_data()
    for trainer.fit_loop.epoch_loop.max_steps, data in [(3, first), (16, make_data()), (-1, first)]:
        trainer.fit(module, data)
    assert module.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
def test_lightning_may_stop_before_the_first_step_of_a_resumed_epoch(lightning_parts, order, tmp_path):
    import lightning

    class StopAtOnce(lightning.Callback):
        def on_train_batch_end(self, trainer, *_):
            trainer.should_stop = True

    make_trainer, make_module, make_data = lightning_parts
    module, path = make_module(), tmp_path / "last.ckpt"
    for options in ({"max_epochs": 1}, {"callbacks": StopAtOnce(), "accumulate_grad_batches": 2}, {}):
        module.model.trained_on.clear()
        trainer = make_trainer(**options)
        trainer.fit(module, make_data(), ckpt_path=path if path.exists() else None)
        trainer.save_checkpoint(path)
    assert module.model.trained_on == order[101:]


@pytest.mark.filterwarnings("ignore")
def test_lightning_resumes_again_and_again_under_limit_train_batches(lightning_parts, order, tmp_path):
    import lightning

    class SaveAndDie(lightning.Callback):
        def on_train_batch_end(self, trainer, *_):
            trainer.save_checkpoint(path)
            raise ZeroDivisionError

    make_trainer, make_module, make_data = lightning_parts
    module, path = make_module(), tmp_path / "last.ckpt"
    for _ in range(3 * EPOCHS + 1):
        trainer = make_trainer(limit_train_batches=3, callbacks=SaveAndDie())
        with suppress(ZeroDivisionError):
            trainer.fit(module, make_data(), ckpt_path=path if path.exists() else None)
    assert module.model.trained_on == order[:24] + order[101:125]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("first", ["validate", "lr_find"])
def test_a_fit_with_no_checkpoint_starts_at_the_start(lightning_parts, order, tmp_path, first):
    from lightning.pytorch.tuner import Tuner

    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data = make_trainer(default_root_dir=tmp_path), make_module(), make_data()
    if first == "validate":
        earlier = make_trainer(max_epochs=1)
        earlier.fit(module, make_data())
        earlier.save_checkpoint(tmp_path / "last.ckpt")
        trainer.validate(module, datamodule=data, ckpt_path=tmp_path / "last.ckpt")
    else:
        Tuner(trainer).lr_find(module, datamodule=data, num_training=5, update_attr=False)
    module.model.trained_on.clear()
    trainer.fit(module, data)
    assert module.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
def test_the_hugging_face_trainer_trains_whole_epochs_after_a_short_rest(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(batch_size, checkpoint=None, largest_batch=100, **options):
        def refuse_large_batches(_model, _arguments, batch):
            if len(batch["x"]) > largest_batch:
                raise RuntimeError("CUDA out of memory.")

        model = Model()
        model.register_forward_pre_hook(refuse_large_batches, with_kwargs=True)
        options |= {"use_cpu": True, "num_train_epochs": EPOCHS, "per_device_train_batch_size": batch_size}
        Trainer(model, TrainingArguments(tmp_path, **options), train_dataset=open_dataset()).train(checkpoint)
        return model.trained_on

    train(10, max_steps=9)
    saved = {"checkpoint": tmp_path / "checkpoint-9", "save_strategy": "no"}
    assert train(10, largest_batch=9, auto_find_batch_size=True, **saved) == order[90:]
    assert train(20, dataloader_drop_last=True, ignore_data_skip=True, **saved) == order[101:201]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("is_interrupted", [False, True])
def test_the_hugging_face_trainers_save_state_has_the_position(open_dataset, order, tmp_path, is_interrupted):
    from transformers import TrainerCallback, TrainingArguments

    from reshuffle.transformers import Trainer

    class Stop(TrainerCallback):
        def on_step_end(self, _arguments, state, control, **_):
            control.should_training_stop = state.global_step == 17
            if control.should_training_stop and is_interrupted:
                raise InterruptedError

    def train(checkpoint=None, **options):
        arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=EPOCHS, save_steps=12)
        trainer = Trainer(Model(), arguments, train_dataset=open_dataset(), **options)
        with suppress(InterruptedError):
            trainer.train(checkpoint)
        trainer.save_model()
        trainer.save_state()
        return trainer.model.trained_on

    assert train(callbacks=[Stop]) + train(str(tmp_path)) == order


class Wrapper:
    """Passes on a loader's batches and what a trainer needs of it, but not its state."""

    def __init__(self, loader):
        self.loader, self.dataset, self.sampler = loader, loader.dataset, getattr(loader, "sampler", None)

    def __len__(self):
        return len(self.loader)

    def __iter__(self):
        yield from self.loader


class OnAThread(Wrapper):
    def __iter__(self):
        return fetch_on_a_thread(self.loader, 1)


def at_once(loader):
    batches = iter(loader)
    return chain(list(islice(batches, 5)), batches)


def in_pairs(loader):
    batches = iter(loader)
    while pair := list(islice(batches, 2)):
        yield {"x": torch.cat([it["x"] for it in pair])}


def wrapped(data, read, length=len, has_sampler=True):
    """Puts a data module's loader behind a wrapper whose `__iter__` is `read(loader)`."""

    class Reading(Wrapper):
        __len__ = length and (lambda self: length(self.loader))

        def __init__(self, loader):
            self.loader, self.sampler = loader, loader.sampler if has_sampler else None

        def __iter__(self):
            return read(self.loader)

    unwrapped = data.train_dataloader
    data.train_dataloader = lambda: Reading(unwrapped())
    return data


@pytest.fixture
def stop_and_resume(lightning_parts, tmp_path):
    """Gives what a fit of so many steps and its resume train on, with the arguments of `wrapped`."""
    make_trainer, make_module, make_data = lightning_parts

    def train(steps, *wrapper, **options):
        trainer, module, resumed = make_trainer(max_steps=steps, **options), make_module(), make_module()
        trainer.fit(module, wrapped(make_data(), *wrapper))
        trainer.save_checkpoint(path := tmp_path / "last.ckpt")
        make_trainer(**options).fit(resumed, wrapped(make_data(), *wrapper), ckpt_path=path)
        return module.model.trained_on + resumed.model.trained_on

    return train


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("length", [len, None])
def test_lightning_may_be_given_a_wrapper_that_reads_ahead_as_its_iterator_is_made(
    lightning_parts, order, length
):
    make_trainer, make_module, make_data = lightning_parts
    for reload in (0, 1):
        module, read = make_module(), Mock(wraps=at_once)
        make_trainer(reload_dataloaders_every_n_epochs=reload).fit(module, wrapped(make_data(), read, length))
        assert module.model.trained_on == order
        assert read.call_count == EPOCHS, "an iterator that is dropped may leave a thread reading"


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("length", [len, None])
def test_lightnings_checkpoint_leaves_out_what_a_wrapper_has_fetched_ahead(stop_and_resume, order, length):
    for steps in (1, 3, 12, 13, 15):
        assert stop_and_resume(steps, lambda it: fetch_ahead(it, 2), length) == order
        assert stop_and_resume(steps, lambda it: copies(at_once(it)), length) == order
        assert stop_and_resume(steps, lambda it: fetch_on_a_thread(it, 2), length) == order
    assert (
        stop_and_resume(2, lambda it: copies(fetch_ahead(it, 2)), length, accumulate_grad_batches=3) == order
    )


@pytest.mark.filterwarnings("ignore")
def test_lightning_follows_a_threads_copies_only_by_the_wrappers_length(stop_and_resume, order):
    def read(loader):
        return fetch_on_a_thread(copies(loader), 2)

    assert stop_and_resume(3, read) == stop_and_resume(13, read, None) == order
    with pytest.raises(reshuffle.Error, match="the loader's __len__"):
        stop_and_resume(3, read, None)


@pytest.mark.filterwarnings("ignore")
def test_lightnings_checkpoint_counts_what_a_wrapper_has_merged_or_passed_over(stop_and_resume, order):
    def without(first):
        return lambda loader: (it for it in loader if it["x"].tolist() != order[first : first + 8])

    assert stop_and_resume(3, in_pairs, None) == order
    assert stop_and_resume(3, lambda it: fetch_ahead(without(0)(it), 2)) == order[8:]
    assert stop_and_resume(3, lambda it: copies(without(8)(it))) == order[:8] + order[16:]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("length", [len, None])
def test_lightning_goes_on_to_the_next_epoch_behind_a_wrapper_with_no_sampler(stop_and_resume, order, length):
    for steps in (3, 13, 15):
        assert stop_and_resume(steps, lambda it: fetch_ahead(it, 2), length, False) == order


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_with_no_sampler_may_name_the_epochs_itself(lightning_parts, order):
    def endless(loader):
        for epoch in range(EPOCHS):
            loader.set_epoch(epoch)
            yield from loader

    def read(loader):
        return streams.setdefault(loader, endless(loader))

    make_trainer, make_module, make_data = lightning_parts
    for batches in (2, 13):
        module, streams = make_module(), {}
        data = wrapped(make_data(), read, lambda _, batches=batches: batches, has_sampler=False)
        make_trainer(max_epochs=26 // batches).fit(module, data)
        assert module.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("has_sampler", [False, True])
def test_lightning_trains_on_all_batches_behind_a_wrapper_that_merges_them(
    stop_and_resume, order, has_sampler
):
    for steps, accumulation in ((1, 1), (6, 1), (7, 1), (9, 1), (1, 3)):
        wrapper = in_pairs, lambda _: 7, has_sampler
        assert stop_and_resume(steps, *wrapper, accumulate_grad_batches=accumulation) == order


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_may_end_each_epoch_early(stop_and_resume, order):
    for steps in (3, 7, 9):
        assert stop_and_resume(steps, lambda it: islice(it, 7), lambda _: 7) == order[:56] + order[101:157]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("length", [len, None])
def test_lightning_keeps_waiting_gradients_batches_behind_a_wrapper(
    open_dataset, lightning_parts, tmp_path, length
):
    from lightning_modules import Manual
    from reshuffle.lightning import DataModule

    def fit(epochs, **options):
        trainer, module = lightning_parts[0](max_epochs=epochs), Manual()
        data = wrapped(
            DataModule(DataLoader(open_dataset(), 8)), lambda it: fetch_ahead(it, 2), length, False
        )
        trainer.fit(module, data, **options)
        return trainer, module

    fit(1)[0].save_checkpoint(tmp_path / "last.ckpt")
    assert fit(2, ckpt_path=tmp_path / "last.ckpt")[1].steps.equal(fit(2)[1].steps)


@pytest.mark.filterwarnings("ignore")
def test_lightning_keeps_waiting_gradients_batches_behind_a_wrapper_that_ends_early(
    open_dataset, lightning_parts, tmp_path
):
    from lightning_modules import Manual
    from reshuffle.lightning import DataModule

    def fit(epochs, **options):
        trainer, module = lightning_parts[0](max_epochs=epochs), Manual()
        data = wrapped(DataModule(DataLoader(open_dataset(), 8)), lambda it: islice(it, 7), lambda _: 7)
        trainer.fit(module, data, **options)
        return trainer, module

    fit(1)[0].save_checkpoint(tmp_path / "last.ckpt")
    assert fit(2, ckpt_path=tmp_path / "last.ckpt")[1].steps.equal(fit(2)[1].steps)


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_that_ends_early_may_fetch_ahead_of_waiting_gradients(
    open_dataset, lightning_parts, tmp_path
):
    from lightning_modules import Manual
    from reshuffle.lightning import DataModule

    def fit(epochs, **options):
        trainer, module = lightning_parts[0](max_epochs=epochs), Manual()
        data = DataModule(DataLoader(open_dataset(), 8))
        trainer.fit(module, wrapped(data, lambda it: copies(fetch_ahead(it, 1)), lambda _: 6), **options)
        return trainer, module

    fit(1)[0].save_checkpoint(tmp_path / "last.ckpt")
    assert fit(2, ckpt_path=tmp_path / "last.ckpt")[1].steps.tolist() == fit(2)[1].steps.tolist()


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_that_ends_early_may_resume_with_another_batch_size(
    open_dataset, order, lightning_parts, tmp_path
):
    from reshuffle.lightning import DataModule

    def fit(batch_size, checkpoint=None, **options):
        trainer, module = lightning_parts[0](**options), lightning_parts[1]()
        data, batches = DataModule(DataLoader(open_dataset(), batch_size)), 56 // batch_size
        trainer.fit(
            module, wrapped(data, lambda it: islice(it, batches), lambda _: batches), ckpt_path=checkpoint
        )
        trainer.save_checkpoint(tmp_path / "last.ckpt")
        return module.model.trained_on

    assert fit(8, max_steps=4) + fit(4, tmp_path / "last.ckpt") == order[:56] + order[101:157]


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_that_merges_may_give_the_loaders_length(stop_and_resume, order):
    for steps in (2, 5, 10):
        assert stop_and_resume(steps, in_pairs) == order


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_that_merges_resumes_from_its_first_batch(stop_and_resume, order):
    assert stop_and_resume(1, in_pairs) == order


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_that_copies_may_pass_over_its_first_batch(stop_and_resume, order):
    def read(loader):
        return copies(it for it in loader if it["x"].tolist() != order[:8])

    assert stop_and_resume(3, read) == order[8:]


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_may_merge_batches_that_it_has_fetched_ahead(stop_and_resume, order):
    trained = stop_and_resume(3, lambda it: in_pairs(fetch_ahead(it, 2)), lambda _: 7)
    assert trained == order


@pytest.mark.filterwarnings("ignore")
def test_under_lightning_a_wrapper_may_read_ahead_as_soon_as_it_is_made(lightning_parts, order, tmp_path):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, resumed, data = make_trainer(max_steps=3), make_module(), make_module(), make_data()
    unwrapped = data.train_dataloader
    data.train_dataloader = lambda: at_once(unwrapped())
    trainer.fit(module, data)
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
def test_a_lightning_module_may_fetch_ahead_from_its_dataloader_iter(lightning_parts, order, tmp_path):
    make_trainer, make_module, make_data = lightning_parts

    class Fetching(make_module):
        held = None

        def training_step(self, dataloader_iter):
            batch, self.held = self.held or next(dataloader_iter), next(dataloader_iter)
            return self.model(**batch[0])

    trainer, module, resumed = make_trainer(max_steps=3), Fetching(), make_module()
    trainer.fit(module, make_data())
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


def check_a_trainer_that_fetches_ahead(open_dataset, order, tmp_path, *, is_a_subclass):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Subclass(EpochLoader):
        def __iter__(self):
            return copies(fetch_ahead(super().__iter__(), 2))

    class Around(Wrapper):
        def __getattr__(self, name):
            return getattr(self.loader, name)

        def __iter__(self):
            return fetch_ahead(self.loader, 2)

    class Fetching(Trainer):
        def get_train_dataloader(self):
            loader = DataLoader(self.train_dataset, 8)
            return Subclass(loader) if is_a_subclass else Around(EpochLoader(loader))

    def train(checkpoint=None):
        options = {"num_train_epochs": EPOCHS, "save_steps": 2, "gradient_accumulation_steps": 3}
        arguments = TrainingArguments(tmp_path, use_cpu=True, **options)
        trainer = Fetching(Model(), arguments, train_dataset=open_dataset())
        trainer.train(checkpoint)
        return trainer.model.trained_on

    assert train() == order
    for steps, samples in ((6, 125), (4, 96), (2, 48)):
        assert train(str(tmp_path / f"checkpoint-{steps}")) == order[samples:]


@pytest.mark.filterwarnings("ignore")
def test_lightning_may_validate_on_the_training_loader(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data, results = make_trainer(), make_module(), make_data(), None
    trainer.fit(module, data)
    with suppress(AttributeError):
        results = trainer.validate(module, data.train_dataloader(), verbose=False)
    assert results is not None


@pytest.mark.filterwarnings("ignore")
def test_lightning_says_why_it_does_not_evaluate_on_the_training_loader(lightning_parts, order, tmp_path):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, resumed, data = make_trainer(max_steps=3), make_module(), make_module(), make_data()
    trainer.fit(module, data)
    for evaluate in (trainer.validate, make_trainer().validate):
        with pytest.raises(reshuffle.Error, match="ValidationDataset"):
            evaluate(module, data.train_dataloader())
    trainer.validate(module, data, verbose=False)
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
def test_lightning_evaluates_on_a_training_loader_whose_batch_sampler_is_set(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data = make_trainer(), make_module(), make_data()
    trainer.fit(module, data)
    loader = data.train_dataloader()
    loader.batch_sampler = None
    assert trainer.validate(module, loader, verbose=False) is not None


def train_with_retries(open_dataset, folder, last_epoch, fails_at=None):
    """What the last try has trained on. Batches of 8 run out of memory at an epoch, or before the load."""
    from accelerate import Accelerator, find_executable_batch_size

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)

    @find_executable_batch_size(starting_batch_size=8)
    def train(batch_size):
        def reach(point):
            if batch_size == 8 and point == fails_at:
                raise RuntimeError("CUDA out of memory.")

        accelerator.free_memory()
        loader, trained = prepare(accelerator, DataLoader(open_dataset(), batch_size)), []
        reach("start")
        if folder.exists():
            accelerator.load_state(folder)
        for epoch in range(loader.next_epoch, last_epoch + 1):
            reach(epoch)
            trained += numbers_in(loader)
            accelerator.save_state(folder)
        return trained

    return train()


def test_accelerate_saves_one_position_after_a_retry_with_another_loader(open_dataset, order, tmp_path):
    train = partial(train_with_retries, open_dataset)
    assert train(tmp_path / "early", 0, fails_at=0) + train(tmp_path / "early", 1) == order
    assert train(tmp_path / "late", 1, fails_at=1) == order[101:]


def test_accelerate_loads_an_earlier_versions_state_of_each_try(open_dataset, order, tmp_path):
    train = partial(train_with_retries, open_dataset, tmp_path / "saved", fails_at="start")
    with patch("reshuffle.accelerate._PreparedLoader.replace_failed_tries"):
        assert train(0) == order[:101]
    assert train(1) == order[101:]
    assert train(1) == []


@pytest.fixture
def open_other_job(up):
    socket = up(1, "--seed", "977").socket("w0")
    return lambda: Dataset(socket, tail="pad", transform=lambda key, _: {"x": int(Path(key).stem)})


def prepare_what_fits(accelerator, openers, most):
    """A loader for each opener, from a search for a batch size of at most that."""
    from accelerate import find_executable_batch_size

    from reshuffle.accelerate import prepare

    @find_executable_batch_size(starting_batch_size=8)
    def search(batch_size):
        accelerator.free_memory()
        loaders = [prepare(accelerator, DataLoader(it(), batch_size)) for it in openers]
        if batch_size > most:
            raise RuntimeError("CUDA out of memory.")
        return loaders

    return search()


def test_accelerate_keeps_the_position_of_a_try_that_has_returned(open_dataset, order, tmp_path):
    from accelerate import Accelerator

    def prepare_two():
        accelerator = Accelerator(cpu=True)
        (first,) = prepare_what_fits(accelerator, [open_dataset], 8)
        prepare_what_fits(accelerator, [open_dataset], 7)
        return accelerator, first

    (saver, loader), (resumer, resumed) = prepare_two(), prepare_two()
    trained = numbers_in(loader)
    saver.save_state(tmp_path / "saved")
    resumer.load_state(tmp_path / "saved")
    assert trained + numbers_in(resumed) == order


def test_accelerate_loads_an_earlier_versions_states_of_two_jobs(open_dataset, open_other_job, tmp_path):
    from accelerate import Accelerator

    saver, resumer, openers = Accelerator(cpu=True), Accelerator(cpu=True), [open_dataset, open_other_job]
    with patch("reshuffle.accelerate._PreparedLoader.replace_failed_tries"):
        numbers_in(prepare_what_fits(saver, openers, 6)[0])
    saver.save_state(tmp_path / "saved")
    loaders = prepare_what_fits(resumer, openers, 6)
    resumer.load_state(tmp_path / "saved")
    assert [it.next_epoch for it in loaders] == [1, 0]


@pytest.mark.parametrize("is_tried", [False, True])
def test_accelerate_frees_stock_loaders_beside_ours(open_dataset, is_tried):
    from accelerate import Accelerator, find_executable_batch_size

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)

    def prepare_both(batch_size=8):
        stock = accelerator.prepare(DataLoader([0]))
        prepare(accelerator, DataLoader(open_dataset(), batch_size))
        return weakref.ref(stock)

    stock = (find_executable_batch_size(prepare_both, 8) if is_tried else prepare_both)()
    accelerator.free_memory()
    gc.collect()
    assert stock() is None


def test_accelerate_keeps_the_position_of_a_loader_from_before_free_memory(open_dataset, order, tmp_path):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    def prepare_two():
        accelerator = Accelerator(cpu=True)
        first = prepare(accelerator, DataLoader(open_dataset(), 8))
        accelerator.free_memory()
        prepare(accelerator, DataLoader(open_dataset(), 4))
        return accelerator, first

    (saver, loader), (resumer, resumed) = prepare_two(), prepare_two()
    trained = numbers_in(loader)
    saver.save_state(tmp_path / "saved")
    resumer.load_state(tmp_path / "saved")
    assert trained + numbers_in(resumed) == order


def test_accelerate_saves_one_position_after_a_retry_by_hand(open_dataset, tmp_path):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    accelerator = Accelerator(cpu=True)
    for batch_size in (8, 4):
        accelerator.free_memory()
        prepare(accelerator, DataLoader(open_dataset(), batch_size))
    accelerator.save_state(tmp_path / "saved")
    assert len(list(tmp_path.glob("saved/custom_checkpoint_*"))) == 1


@pytest.mark.filterwarnings("ignore")
def test_a_trainers_checkpoint_leaves_out_what_has_been_fetched_ahead(open_dataset, order, tmp_path):
    check_a_trainer_that_fetches_ahead(open_dataset, order, tmp_path, is_a_subclass=False)


@pytest.mark.filterwarnings("ignore")
def test_a_trainers_checkpoint_leaves_out_what_a_subclass_has_fetched_ahead(open_dataset, order, tmp_path):
    check_a_trainer_that_fetches_ahead(open_dataset, order, tmp_path, is_a_subclass=True)


@pytest.mark.filterwarnings("ignore")
def test_a_trainer_that_saves_no_checkpoint_may_wrap_its_loader(open_dataset, order, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    class Wrapping(Trainer):
        def get_train_dataloader(self):
            return Wrapper(super().get_train_dataloader())

    arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=1, save_strategy="no")
    trainer = Wrapping(Model(), arguments, train_dataset=open_dataset())
    trainer.train()
    trainer.save_state()
    assert trainer.model.trained_on == order[:101]


def test_a_position_follows_updates_by_hand_beside_a_prepared_optimizer(open_dataset, order):
    loader, model = accelerated(DataLoader(open_dataset(), 8)), Model()
    loader._accelerator.prepare(torch.optim.SGD(model.parameters()))
    for batch in islice(loader, 5):
        model(**batch)["loss"].backward()
        model.weight.data -= model.weight.grad
    assert rest_after(loader.state_dict(), open_dataset) == order[40:]


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("hook", ["on_train_batch_start", "on_train_batch_end", "on_train_epoch_end"])
def test_lightning_resumes_a_module_that_has_no_optimizer(lightning_parts, order, tmp_path, hook):
    import lightning

    make_trainer, make_module, make_data = lightning_parts
    saved, callback = {}, lightning.Callback()

    class ByHand(make_module):
        automatic_optimization = False

        def configure_optimizers(self):
            return None

    def save(trainer, module, *_):
        if len(module.model.trained_on) in (40, 101, 202):
            saved[len(module.model.trained_on)] = path = tmp_path / f"{len(saved)}.ckpt"
            trainer.save_checkpoint(path)

    setattr(callback, hook, save)
    make_trainer(callbacks=callback).fit(ByHand(), make_data())
    for trained, path in saved.items():
        make_trainer().fit(module := ByHand(), make_data(), ckpt_path=path)
        assert module.model.trained_on == order[trained:]


@pytest.mark.parametrize("accumulation", [1, 3])
@pytest.mark.parametrize("wrap", WRAPPERS.values(), ids=WRAPPERS)
def test_accelerates_position_is_exact_under_a_wrapper_that_fetches_ahead(open_dataset, wrap, accumulation):
    loader, loop, stepped_on = accelerated(DataLoader(open_dataset(), 8)), Loop(), 0
    accelerator = loader._accelerator
    accelerator.gradient_accumulation_steps = accumulation
    loop.optimizer = accelerator.prepare(loop.optimizer)
    for batch in (batch for _ in range(EPOCHS) for batch in wrap(loader)):
        with accelerator.accumulate(loop.model):
            loop.train(batch)
        if accelerator.sync_gradients:
            stepped_on = len(loop.model.trained_on)
        assert samples_before(loader) == stepped_on


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("change", ["name", "state"])
@pytest.mark.parametrize("reads_length_early", [False, True])
def test_lightning_resumes_whatever_a_subclass_does_to_its_state(
    lightning_parts, open_dataset, order, tmp_path, change, reads_length_early
):
    from reshuffle.lightning import DataModule

    make_trainer, make_module, _ = lightning_parts

    class Scheduled(make_module):
        def configure_optimizers(self):
            assert not reads_length_early or self.trainer.estimated_stepping_batches
            return super().configure_optimizers()

    class Own(DataModule):
        def state_dict(self):
            return {"own": 1}

        def load_state_dict(self, state):
            assert state == {"own": 1}

    trainer, module, resumed = make_trainer(max_steps=17), Scheduled(), Scheduled()
    trainer.fit(module, (Own if change == "state" else DataModule)(DataLoader(open_dataset(), 8)))
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, Own(DataLoader(open_dataset(), 8)), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("way", ["plain", "limited", "steps at start", "wrapped", "no steps"])
def test_lightning_resumes_gradients_that_wait_for_the_next_epoch(open_dataset, tmp_path, way):
    import lightning

    from lightning_modules import Manual
    from reshuffle.lightning import DataModule

    class ByHand(Manual):
        """Its `ends` are of epochs, and in hundreds of steps."""

        def training_step(self, batch, batch_idx):
            self.manual_backward(-self.steps[batch["x"]].sum())
            if (batch_idx + 1) % (1 if way == "no steps" else 5) == 0 or (
                self.trainer.is_last_batch and self.current_epoch
            ):
                self.step()
            if self.trainer.ckpt_path is None and self.current_epoch and batch_idx in (0, 5):
                self.trainer.save_checkpoint(tmp_path / f"batch{batch_idx}.ckpt")

        def step(self):
            self.ends += 100
            if way != "no steps":
                self.optimizers().step()
            elif self.steps.grad is not None:
                self.steps.data -= self.steps.grad
            self.optimizers().zero_grad()

        def on_train_epoch_start(self):
            if way == "steps at start":
                self.step()

        def on_train_epoch_end(self):
            self.ends += 1
            if self.trainer.ckpt_path is None:
                self.trainer.save_checkpoint(tmp_path / f"epoch{self.current_epoch}.ckpt")

    class Data(DataModule):
        def train_dataloader(self):
            loader = super().train_dataloader()
            return Wrapper(loader) if way == "wrapped" else loader

    def fit(checkpoint=None, stops=(2,)):
        limit = 7 if way == "limited" else 1.0
        options = {"logger": False, "enable_checkpointing": False, "limit_train_batches": limit}
        trainer, module = lightning.Trainer(accelerator="cpu", **options), ByHand("ends")
        for epochs in stops:
            trainer.fit_loop.max_epochs = epochs
            trainer.fit(module, Data(DataLoader(open_dataset(), 8)), ckpt_path=checkpoint)
        return module.steps.tolist(), module.ends.item()

    unbroken = fit()
    for name in ("epoch0", "epoch1") if way == "no steps" else ("epoch0", "batch0", "batch5", "epoch1"):
        assert fit(tmp_path / f"{name}.ckpt") == unbroken, name
    assert fit(stops=(1, 2)) == unbroken


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("every_n_epochs", [1, 2])
def test_lightning_validates_no_more_often_after_waiting_gradients(open_dataset, tmp_path, every_n_epochs):
    import lightning

    from lightning_modules import Manual, Validated

    class ByHand(Manual):
        def validation_step(self, _):
            self.validations += not self.trainer.sanity_checking

        def on_train_epoch_end(self):
            self.trainer.save_checkpoint(tmp_path / f"epoch{self.current_epoch}.ckpt")

    def fit(checkpoint=None):
        options = {"logger": False, "enable_checkpointing": False, "check_val_every_n_epoch": every_n_epochs}
        trainer, module = lightning.Trainer(accelerator="cpu", max_epochs=2, **options), ByHand("validations")
        trainer.fit(module, Validated(DataLoader(open_dataset(), 8)), ckpt_path=checkpoint)
        return module.steps.tolist(), module.validations.item()

    assert fit() == fit(tmp_path / "epoch0.ckpt")


@pytest.mark.filterwarnings("ignore")
def test_lightning_validates_after_the_same_batches_when_it_counts_across_epochs(open_dataset, tmp_path):
    import lightning

    from lightning_modules import Manual, Validated

    class ByHand(Manual):
        def __init__(self):
            super().__init__()
            self.validated_after = []

        def training_step(self, batch, batch_idx):
            super().training_step(batch, batch_idx)
            self.latest = batch_idx

        def validation_step(self, _):
            if self.current_epoch:
                self.validated_after.append(self.latest)

        def on_train_epoch_end(self):
            self.trainer.save_checkpoint(tmp_path / f"epoch{self.current_epoch}.ckpt")

    def fit(checkpoint=None):
        options = {"logger": False, "enable_checkpointing": False, "check_val_every_n_epoch": None}
        options |= {"val_check_interval": 10, "num_sanity_val_steps": 0}
        trainer = lightning.Trainer(accelerator="cpu", max_epochs=2, **options)
        trainer.fit(module := ByHand(), Validated(DataLoader(open_dataset(), 8)), ckpt_path=checkpoint)
        return module.validated_after

    assert fit() == fit(tmp_path / "epoch0.ckpt")


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("package", ["lightning", "pytorch_lightning"])
@pytest.mark.parametrize("reads_length_early", [False, True])
def test_lightning_may_be_given_an_epoch_loader(open_dataset, order, tmp_path, package, reads_length_early):
    lightning, saved = pytest.importorskip(package), {}

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = Model()

        def training_step(self, batch):
            return self.model(**batch)

        def on_train_batch_end(self, *_):
            if self.trainer.ckpt_path is None:
                saved[path := tmp_path / f"{len(saved)}.ckpt"] = len(self.model.trained_on)
                self.trainer.save_checkpoint(path)

        def on_train_epoch_end(self):
            self.on_train_batch_end()

        def configure_optimizers(self):
            assert not reads_length_early or self.trainer.estimated_stepping_batches
            return torch.optim.SGD(self.parameters())

    def fit(checkpoint=None):
        trainer, module = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=EPOCHS), Module()
        trainer.fit(module, EpochLoader(DataLoader(open_dataset(), 40)), ckpt_path=checkpoint)
        return module.model.trained_on

    assert fit() == order
    for checkpoint, trained in saved.items():
        if reads_length_early and trained % 101:
            with pytest.raises(reshuffle.StateMismatch, match="DataModule"):
                fit(checkpoint)
        else:
            assert fit(checkpoint) == order[trained:], checkpoint.name


@pytest.mark.filterwarnings("ignore")
def test_lightning_with_an_epoch_loader_goes_on_with_an_epoch_that_a_stop_cut_short(
    lightning_parts, open_dataset, order, tmp_path
):
    make_trainer, make_module, _ = lightning_parts

    class Stopping(make_module):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop = self.global_step == 3

    trainer, module, resumed = make_trainer(), Stopping(), make_module()
    trainer.fit(module, EpochLoader(DataLoader(open_dataset(), 8)))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    with suppress(reshuffle.StateMismatch):
        make_trainer().fit(resumed, EpochLoader(DataLoader(open_dataset(), 8)), ckpt_path=path)
        assert module.model.trained_on + resumed.model.trained_on == order


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("way", ["stop", "hook", "no last step"])
def test_lightning_with_an_epoch_loader_resumes_at_the_next_epoch_if_that_is_meant(
    lightning_parts, open_dataset, order, tmp_path, way
):
    make_trainer, make_module, _ = lightning_parts

    class Ending(make_module):
        def on_train_batch_start(self, _, index):
            self.trainer.should_stop = way == "stop" and index == 5
            return -1 if way == "hook" and index == 5 else None

        def optimizer_step(self, _, index, optimizer, closure):
            return closure() if index == 12 else optimizer.step(closure)

    trainer, resumed = make_trainer(max_epochs=1), make_module()
    trainer.fit(Ending(), EpochLoader(DataLoader(open_dataset(), 8)))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    loader = EpochLoader(DataLoader(open_dataset(), 16))
    if way == "stop":
        loader.set_epoch(1)
    make_trainer().fit(resumed, loader, ckpt_path=path)
    assert resumed.model.trained_on == order[101:]


@pytest.mark.filterwarnings("ignore")
def test_lightning_with_an_epoch_loader_may_go_on_with_another_job_after_a_stop(
    lightning_parts, open_dataset, open_other_job, tmp_path
):
    make_trainer, make_module, _ = lightning_parts

    class Stopping(make_module):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop = self.global_step == 3

    trainer, resumed, other = make_trainer(), make_module(), open_other_job()
    trainer.fit(Stopping(), EpochLoader(DataLoader(open_dataset(), 8)))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    make_trainer().fit(resumed, EpochLoader(DataLoader(open_other_job(), 8)), ckpt_path=path)
    other.set_epoch(1)
    assert resumed.model.trained_on == [item["x"] for item in other]


@pytest.mark.filterwarnings("ignore")
def test_lightnings_total_counts_a_batch_once_that_a_resume_reads_again(lightning_parts, tmp_path):
    make_trainer, make_module, make_data = lightning_parts
    saved = []

    class Saving(make_module):
        def on_train_batch_start(self, *_):
            if self.trainer.ckpt_path is None and self.trainer.fit_loop.total_batch_idx % 5 == 0:
                saved.append(tmp_path / f"{len(saved)}.ckpt")
                self.trainer.save_checkpoint(saved[-1])

        def on_train_batch_end(self, _outputs, batch, index):
            assert self.trainer.fit_loop.total_batch_idx == 13 * self.current_epoch + index
            self.on_train_batch_start()

    make_trainer(accumulate_grad_batches=4).fit(Saving(), make_data())
    for checkpoint in saved:
        make_trainer(accumulate_grad_batches=4).fit(Saving(), make_data(), ckpt_path=checkpoint)


def fit_by_hand(lightning_parts, hooks, **options):
    make_trainer, make_module, make_data = lightning_parts

    class ByHand(hooks, make_module):
        automatic_optimization = False

        def training_step(self, batch):
            self.manual_backward(self.model(**batch)["loss"])
            self.after_backward()

    make_trainer(**options).fit(ByHand(), make_data())


@pytest.mark.filterwarnings("ignore")
def test_lightning_follows_updates_by_hand_beside_an_optimizer(lightning_parts):
    positions = []

    class Hooks:
        def after_backward(self):
            self.model.weight.data -= self.lr * self.model.weight.grad
            self.optimizers().zero_grad()

        def on_train_batch_end(self, *_):
            positions.append(samples_before(self.trainer.train_dataloader))

    fit_by_hand(lightning_parts, Hooks, max_epochs=1, limit_train_batches=4)
    assert positions[:3] == [8, 16, 24]


def positions_beside_a_norm(lightning_parts):
    """After each batch, in a module that steps on every fourth and the last, and keeps scaling a weight."""
    positions = []

    class Hooks:
        def after_backward(self):
            if len(positions) % 13 in (3, 7, 11, 12):
                self.optimizers().step()
                self.optimizers().zero_grad()

        def on_train_batch_end(self, *_):
            self.model.weight.data *= 0.9
            positions.append(samples_before(self.trainer.train_dataloader))

    fit_by_hand(lightning_parts, Hooks, limit_val_batches=0)
    return positions


@pytest.mark.filterwarnings("ignore")
def test_lightning_takes_no_norm_for_an_update_once_an_optimizer_has_stepped(lightning_parts):
    assert positions_beside_a_norm(lightning_parts)[13:17] == [101, 101, 101, 133]


@pytest.mark.filterwarnings("ignore")
def test_lightning_takes_no_norm_for_an_update_before_a_jobs_first_step(lightning_parts):
    assert positions_beside_a_norm(lightning_parts)[:4] == [0, 0, 0, 32]


@pytest.mark.filterwarnings("ignore")
def test_lightning_may_accumulate_by_hand_through_a_whole_epoch(lightning_parts):
    positions = []

    class Hooks:
        def after_backward(self):
            positions.append(samples_before(self.trainer.train_dataloader))

    # A validation would drop the gradients.
    fit_by_hand(lightning_parts, Hooks, limit_train_batches=2, limit_val_batches=0)
    assert positions == [0] * 4


@pytest.mark.filterwarnings("ignore")
@pytest.mark.parametrize("every", [1, 3, 9])
@pytest.mark.parametrize("way", ["optimizer", "by hand", "by hand, clearing late"])
def test_lightning_resumes_however_seldom_and_in_whatever_way_the_weights_change(
    open_dataset, tmp_path, way, every
):
    import lightning

    from lightning_modules import Manual
    from reshuffle.lightning import DataModule

    class ByHand(Manual):
        def __init__(self):
            super().__init__()
            self.average = torch.nn.Parameter(torch.zeros(101))
            self.is_stale = False

        def training_step(self, batch):
            if self.is_stale:
                self.zero_grad()
            self.manual_backward(-self.steps[batch["x"]].sum())
            self.average.data += 1
            number = 4 * self.current_epoch + self.trainer.fit_loop.epoch_loop.batch_idx + 1
            self.is_stale = number % every == 0 or number == 12
            if self.is_stale and way == "optimizer":
                self.optimizers().step()
            elif self.is_stale:
                self.steps.data -= self.steps.grad
            if self.is_stale and "late" not in way:
                self.zero_grad()

        def on_train_batch_end(self, *_):
            if self.trainer.ckpt_path is None:
                self.trainer.save_checkpoint(tmp_path / f"{len(list(tmp_path.glob('*.ckpt')))}.ckpt")

        def on_train_epoch_end(self):
            self.on_train_batch_end()

    def fit(checkpoint=None):
        trainer, module = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=3), ByHand()
        trainer.fit(module, DataModule(DataLoader(open_dataset(), 30)), ckpt_path=checkpoint)
        return module.steps.tolist()

    assert fit() == [3] * 101
    for checkpoint in tmp_path.glob("*.ckpt"):
        assert fit(checkpoint) == [3] * 101, checkpoint.name
