"""Lightning's ways to stop, save and go on. test_lightning_resumes.py has the tables of programs."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from types import MethodType
from unittest.mock import Mock

import pytest
import torch
from torch.utils.data import DataLoader

import reshuffle
from conftest import opener
from framework_runs import (
    EPOCHS,
    Linear,
    ahead,
    at_once,
    numbers_in,
    wrapped,
)
from open_bugs import bug_shows
from reshuffle import one_for_one
from reshuffle.torch import EpochLoader

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def lightning_parts(open_dataset):
    """Makers of a Trainer, of a module whose `model` records what it trains on, and of a data module."""
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Module(Plain):
        def __init__(self):
            super().__init__(Linear())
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


@pytest.mark.parametrize("is_bare", [False, True])
def test_the_same_trainer_resumes_from_a_validations_checkpoint(
    lightning_parts, open_dataset, order, tmp_path, is_bare
):
    new_trainer, module_type, new_data = lightning_parts

    class Module(module_type):
        def val_dataloader(self):
            return [0]

        def on_train_batch_end(self, _outputs, _batch, index):
            if is_bare:
                self.trainer.train_dataloader.commit_current()

        def on_validation_end(self):
            if not self.current_epoch:
                self.trainer.save_checkpoint(tmp_path / "first.ckpt")

    trainer = new_trainer(num_sanity_val_steps=0)
    for checkpoint in None, tmp_path / "first.ckpt":
        data = EpochLoader(DataLoader(open_dataset(), 8)) if is_bare else new_data()
        if is_bare:
            data.set_epoch(0)  # this process has read it before
        trainer.fit(module := Module(), data, ckpt_path=checkpoint)
    assert module.model.trained_on == order[101:]


@pytest.mark.parametrize("is_same_trainer", [False, True])
def test_a_validation_that_was_cut_short_is_resumed_whole(lightning_parts, tmp_path, is_same_trainer):
    import lightning

    _, module_type, new_data = lightning_parts
    means = []

    class Module(module_type):
        fails = False

        def validation_step(self, batch):
            if self.fails and batch == 6:
                self.trainer.save_checkpoint(tmp_path / "cut.ckpt")
                raise ZeroDivisionError
            self.log("mean", float(batch), batch_size=1)

        def on_validation_end(self):
            means.append(float(self.trainer.callback_metrics["mean"]))

    def new_trainer():
        quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
        return lightning.Trainer(accelerator="cpu", max_epochs=2, num_sanity_val_steps=0, **quiet)

    def fit(trainer, checkpoint):
        (module := Module()).fails = checkpoint is None
        (data := new_data()).val_dataloader = lambda: list(range(10))
        trainer.fit(module, data, ckpt_path=checkpoint)

    with pytest.raises(ZeroDivisionError):
        fit(first := new_trainer(), None)
    fit(first if is_same_trainer else new_trainer(), tmp_path / "cut.ckpt")
    assert means == [4.5, 4.5]


@pytest.mark.parametrize("validates", [False, True])
@pytest.mark.parametrize("limit", [{}, {"max_steps": 1000}])
def test_lightning_resumes_from_every_checkpoint(open_dataset, order, tmp_path, validates, limit):
    import lightning

    from reshuffle.lightning import DataModule

    class Module(lightning.LightningModule):
        def __init__(self, fail_after=None):
            super().__init__()
            self.model, self.fail_after = Linear(), fail_after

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


def test_another_fit_goes_on_also_with_a_new_data_module(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, first = make_trainer(), make_module(), make_data()
    for trainer.fit_loop.epoch_loop.max_steps, data in [(3, first), (16, make_data()), (-1, first)]:
        trainer.fit(module, data)
    assert module.model.trained_on == order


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


def behind(data, read, length=len, passes_on=("sampler",)):
    unwrapped = data.train_dataloader
    data.train_dataloader = lambda: wrapped(unwrapped(), read, length, passes_on)
    return data


@pytest.mark.parametrize("length", [len, None])
def test_lightning_may_be_given_a_wrapper_that_reads_ahead_as_its_iterator_is_made(
    lightning_parts, order, length
):
    make_trainer, make_module, make_data = lightning_parts
    for reload in (0, 1):
        module, read = make_module(), Mock(wraps=at_once)
        make_trainer(reload_dataloaders_every_n_epochs=reload).fit(module, behind(make_data(), read, length))
        assert module.model.trained_on == order
        assert read.call_count == EPOCHS, "an iterator that is dropped may leave a thread reading"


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
        data = behind(make_data(), read, lambda _, batches=batches: batches, passes_on=())
        make_trainer(max_epochs=26 // batches).fit(module, data)
        assert module.model.trained_on == order


def test_lightning_may_validate_on_the_training_loader(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data, results = make_trainer(), make_module(), make_data(), None
    trainer.fit(module, data)
    with suppress(AttributeError):
        results = trainer.validate(module, data.train_dataloader(), verbose=False)
    assert results is not None


def test_an_evaluation_on_the_training_loader_leaves_the_position(lightning_parts, order, tmp_path):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, resumed, data = make_trainer(max_steps=3), make_module(), make_module(), make_data()
    trainer.fit(module, data)
    for evaluate in (trainer.validate, make_trainer().validate):
        seen = []
        module.on_validation_batch_start = lambda batch, *_, seen=seen: seen.extend(numbers_in([batch]))
        evaluate(module, data.train_dataloader(), verbose=False)
        assert seen == order[:101]
    del module.on_validation_batch_start
    trainer.validate(module, data, verbose=False)
    trainer.save_checkpoint(tmp_path / "last.ckpt")
    make_trainer().fit(resumed, make_data(), ckpt_path=tmp_path / "last.ckpt")
    assert module.model.trained_on + resumed.model.trained_on == order


def evaluating(module):
    """Makes the module record each evaluation's samples in `passes`."""
    module.passes = []
    module.on_validation_start = module.on_test_start = module.on_predict_start = lambda: (
        module.passes.append([])
    )

    def step(self, batch):
        self.passes[-1].extend(numbers_in([batch]))

    module.validation_step = module.test_step = module.predict_step = MethodType(step, module)
    return module


def staged(data):
    unwrapped = data.train_dataloader
    data.train_dataloader = lambda: unwrapped().through(one_for_one(ahead))
    return data


def test_lightning_says_why_a_wrapper_of_trainings_own_loader_cannot_evaluate(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module = make_trainer(max_steps=3), make_module()
    trainer.fit(module, make_data())

    class Wrapper:
        def __init__(self, loader):
            self.loader = loader

        def __iter__(self):
            return iter(self.loader)

        def __getattr__(self, name):
            return getattr(self.loader, name)

    with pytest.raises(reshuffle.Error, match="through"):
        trainer.validate(module, Wrapper(trainer.train_dataloader))


def test_lightning_says_how_to_overfit(lightning_parts, open_dataset, order):
    make_trainer, make_module, make_data = lightning_parts
    for data in make_data(), staged(make_data()):
        with pytest.raises(ValueError, match=r"overfit_batches.*peek\(n\)"):
            make_trainer(overfit_batches=2).fit(make_module(), data)
    batches = reshuffle.torch.EpochLoader(DataLoader(open_dataset(), 8)).peek(2)
    trainer = make_trainer(overfit_batches=2, use_distributed_sampler=False)
    trainer.fit(module := make_module(), DataLoader(batches, batch_size=None))
    assert module.model.trained_on == order[:16] * EPOCHS


def test_lightning_overfits_the_data_modules_batches(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    with suppress(ValueError):
        make_trainer(overfit_batches=2).fit(module := make_module(), make_data())
    with bug_shows():
        assert module.model.trained_on == order[:16] * EPOCHS


def test_a_fit_refuses_a_training_loader_that_was_taken_outside_it(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts

    def in_a_thread(loader):
        with ThreadPoolExecutor() as pool:
            yield from pool.submit(list, loader).result()

    for data in make_data(), staged(make_data()), behind(make_data(), in_a_thread, passes_on=()):
        with pytest.raises(reshuffle.Error, match="datamodule=data"):
            make_trainer().fit(make_module(), data.train_dataloader())


@pytest.mark.parametrize("way", ["plain", "staged", "processes"])
def test_a_fit_may_validate_on_the_training_loader(lightning_parts, open_dataset, order, tmp_path, way):
    from reshuffle.lightning import DataModule

    def fit(checkpoint=None, **limit):
        options = {"num_workers": 1, "persistent_workers": True} if way == "processes" else {}
        data = DataModule(DataLoader(open_dataset(), 8, **options))
        data.val_dataloader = (staged(data) if way == "staged" else data).train_dataloader
        trainer = make_trainer(val_check_interval=5, **limit)
        trainer.num_sanity_val_steps = 2
        trainer.fit(module, data, ckpt_path=checkpoint)
        trainer.save_checkpoint(tmp_path / "last.ckpt")

    make_trainer, make_module, _ = lightning_parts
    module = evaluating(make_module())
    fit(max_steps=7)
    fit(tmp_path / "last.ckpt")
    assert module.model.trained_on == order
    # The sanity check reads the fit's first epoch, though `order` has left the job in another.
    assert module.passes == [order[:16], order[:101], order[:101], order[101:], order[101:]]


@pytest.mark.parametrize("function", ["validate", "test", "predict"])
@pytest.mark.parametrize("wrap", [lambda it: it, staged], ids=["plain", "staged"])
def test_an_evaluation_on_the_training_loader_leaves_the_jobs_epoch(
    lightning_parts, open_dataset, order, function, wrap
):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data = make_trainer(limit_val_batches=0), evaluating(make_module()), wrap(make_data())
    trainer.fit(module, data)
    trainer.limit_val_batches = 1.0
    for loader in data.train_dataloader(), trainer.train_dataloader, wrap(make_data()).train_dataloader():
        for evaluator in trainer, make_trainer():
            getattr(evaluator, function)(module, loader)
            assert open_dataset()._await_job().epoch == 1
            assert module.passes.pop() == order[101:]


@pytest.mark.parametrize("is_wrapped", [False, True])
def test_a_fit_on_the_training_loader_resumes_where_a_validation_is_due(
    lightning_parts, order, tmp_path, is_wrapped
):
    def fit(module, checkpoint=None, **limit):
        data, other = make_data(), make_data()
        outside = behind(other, iter, passes_on=()).train_dataloader()
        data.val_dataloader = (lambda: outside) if is_wrapped else data.train_dataloader
        make_trainer(val_check_interval=4, **limit).fit(module, data, ckpt_path=checkpoint)
        return module.model.trained_on

    make_trainer, make_module, make_data = lightning_parts
    first, path = make_module(), tmp_path / "last.ckpt"
    first.on_train_batch_end = lambda *_: first.trainer.save_checkpoint(path)
    assert fit(first, max_steps=4) + fit(make_module(), path) == order


@pytest.mark.parametrize("tail", ["drop", "pad"])
def test_a_second_training_loader_validates_on_the_rest_that_a_resumed_fit_reads(
    lightning_parts, up, tmp_path, tail
):
    from reshuffle.lightning import DataModule

    def fit(checkpoint=None, **limit):
        data, other = (DataModule(DataLoader(open_dataset(it), 6)) for it in ("pad", tail))
        data.val_dataloader = other.train_dataloader
        trainer, module = make_trainer(val_check_interval=8, **limit), evaluating(make_module())
        trainer.fit(module, data, ckpt_path=checkpoint)
        trainer.save_checkpoint(tmp_path / f"{trainer.global_step}.ckpt")
        return module.model.trained_on, module.passes

    make_trainer, make_module, _ = lightning_parts
    open_dataset = opener(up(1, "--readers", 6, "--rounds", 3, "--spare", 0))
    (before, _), (whole, passes) = fit(max_steps=9), fit()
    after, (of_rest, *later) = fit(tmp_path / "9.ckpt")
    assert (before + after, of_rest[:42], later) == (whole, after[:42], passes[2:])


def test_a_later_fits_sanity_check_on_the_training_loader_stays_in_the_open_epoch(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module = make_trainer(), evaluating(make_module())
    trainer.num_sanity_val_steps = 2
    for trainer.fit_loop.epoch_loop.max_steps in 3, 5:
        data = make_data()
        data.val_dataloader = data.train_dataloader
        trainer.fit(module, data)
    assert (module.passes, module.model.trained_on) == ([order[:16]] * 2, order[:40])


def test_a_new_data_module_goes_on_after_an_evaluation_on_the_training_loader(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module = make_trainer(), make_module()
    for trainer.fit_loop.epoch_loop.max_steps in 3, 13, 17, -1:
        trainer.fit(module, data := make_data())
        trainer.validate(module, data.train_dataloader(), verbose=False)
    assert module.model.trained_on == order


@pytest.mark.parametrize("rounds", [1, 4])
@pytest.mark.parametrize("has_sampler", [False, True])
def test_validation_on_the_training_loader_follows_epochs_of_readers(
    lightning_parts, up, tmp_path, rounds, has_sampler
):
    from reshuffle.lightning import DataModule

    make_trainer, make_module, _ = lightning_parts
    dataset = opener(up(1, "--readers", 6, "--rounds", rounds, "--spare", 0))("drop")
    options = {"batch_sampler": dataset.batch_sampler(12)} if has_sampler else {"batch_size": 6}
    trainer, module, data = (
        make_trainer(),
        evaluating(make_module()),
        DataModule(DataLoader(dataset, **options)),
    )
    data.val_dataloader = data.train_dataloader
    trainer.fit(module, data)
    (first, second), whole = module.passes, module.model.trained_on
    assert first + second == whole

    trainer, module = make_trainer(max_epochs=1, val_check_interval=2), evaluating(make_module())
    for trainer.fit_loop.epoch_loop.max_steps in 3, 5, -1:
        trainer.fit(module, data)
        trainer.test(module, data.train_dataloader())
        assert module.passes[-1] == first
    assert module.model.trained_on == first


def test_a_fit_goes_on_after_an_evaluation_on_the_training_loader(lightning_parts, order):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data = make_trainer(), make_module(), make_data()
    for steps in 3, 6, -1:
        trainer.fit_loop.epoch_loop.max_steps = steps
        trainer.fit(module, data)
        trainer.validate(module, data.train_dataloader(), verbose=False)
    assert module.model.trained_on == order


def test_lightning_evaluates_on_a_training_loader_whose_batch_sampler_is_set(lightning_parts):
    make_trainer, make_module, make_data = lightning_parts
    trainer, module, data = make_trainer(), make_module(), make_data()
    trainer.fit(module, data)
    loader = data.train_dataloader()
    loader.batch_sampler = None
    assert trainer.validate(module, loader, verbose=False) is not None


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
                self.trainer.train_dataloader.commit_current()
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
            return loader.through(one_for_one(iter)) if way == "wrapped" else loader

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


@pytest.mark.parametrize("package", ["lightning", "pytorch_lightning"])
@pytest.mark.parametrize("reads_length_early", [False, True])
@pytest.mark.parametrize("commits", [False, True])
def test_lightning_may_be_given_an_epoch_loader(
    open_dataset, order, tmp_path, package, reads_length_early, commits
):
    lightning, saved = pytest.importorskip(package), {}

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.model = Linear()

        def training_step(self, batch):
            return self.model(**batch)

        def on_train_batch_end(self, *_):
            if commits:
                self.trainer.train_dataloader.commit_current()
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
        elif commits or (int(checkpoint.stem) + 1) % 4 == 0:  # from on_train_epoch_end
            assert fit(checkpoint) == order[trained:], checkpoint.name
        else:
            with suppress(reshuffle.PositionUnknown):
                assert fit(checkpoint) == order[trained:], checkpoint.name


@pytest.mark.parametrize("before", ["a fit", "a short fit", "set_epoch", "load_state_dict"])
def test_a_new_trainer_takes_an_epoch_loader_back_only_if_told(lightning_parts, open_dataset, order, before):
    make_trainer, make_module, _ = lightning_parts
    loader = EpochLoader(DataLoader(open_dataset(), 8))
    if before.endswith("fit"):
        make_trainer(max_epochs=1, max_steps=9 if "short" in before else -1).fit(make_module(), loader)
    else:
        loader.set_epoch(1)
    if before == "load_state_dict":
        loader.load_state_dict(loader.state_dict())
    with pytest.raises(reshuffle.EpochRepeated):
        make_trainer().fit(make_module(), loader)
    loader.set_epoch(0)
    make_trainer().fit(module := make_module(), loader)
    assert module.model.trained_on == order


def test_lightning_with_an_epoch_loader_refuses_to_skip_an_epoch_that_a_stop_cut_short(
    lightning_parts, open_dataset, order, tmp_path
):
    make_trainer, make_module, _ = lightning_parts

    class Stopping(make_module):
        def on_train_batch_end(self, *_):
            self.trainer.should_stop = self.global_step == 3

    trainer, module, resumed = make_trainer(), Stopping(), make_module()
    trainer.fit(module, EpochLoader(DataLoader(open_dataset(), 8)))
    trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    with pytest.raises(reshuffle.StateMismatch, match=r"epoch 0 was cut short.*DataModule"):
        make_trainer().fit(resumed, EpochLoader(DataLoader(open_dataset(), 8)), ckpt_path=path)
    assert module.model.trained_on + resumed.model.trained_on == order[:24]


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


def test_a_checkpoint_with_no_position_loads_with_untrained(lightning_parts, open_dataset, order, tmp_path):
    from reshuffle.lightning import DataModule

    def data(**options):
        return behind(DataModule(DataLoader(open_dataset(), 8), **options), ahead)

    make_trainer, make_module, _ = lightning_parts
    trainer, module, resumed = make_trainer(max_steps=3, limit_val_batches=0), make_module(), make_module()
    trainer.fit(module, data())
    with pytest.warns(UserWarning, match=r"through\(one_for_one"):
        trainer.save_checkpoint(path := tmp_path / "last.ckpt")
    with pytest.raises(reshuffle.PositionUnknown, match=r"DataModule\(loader, untrained=k\)"):
        make_trainer(limit_val_batches=0).fit(resumed, data(), ckpt_path=path)
    make_trainer(limit_val_batches=0).fit(resumed, data(untrained=2), ckpt_path=path)
    assert module.model.trained_on + resumed.model.trained_on == order


def test_seed_everything_reaches_the_loaders_processes(lightning_parts, monkeypatch):
    make_trainer, make_module, make_data = lightning_parts
    monkeypatch.setenv("PL_SEED_WORKERS", "1")  # as `seed_everything(workers=True)` does
    make_trainer(max_steps=1).fit(make_module(), datamodule=(data := make_data()))
    assert data._loader.worker_init_fn.keywords == {"rank": 0}
