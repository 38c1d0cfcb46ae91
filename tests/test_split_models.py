"""Lightning and the Hugging Face Trainer on ranks that split one model, and so get the same batches."""

import json
from functools import partial
from itertools import islice
from pathlib import Path
from tempfile import TemporaryDirectory
from unittest.mock import patch

import pytest
import torch
from torch.utils.data import DataLoader

from cluster import run_group
from framework_runs import (
    EPOCHS,
    Linear,
    copies,
    numbers_in,
    on_a_thread,
    wrapped,
)
from reshuffle.torch import Dataset

pytestmark = pytest.mark.filterwarnings("ignore")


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
            self.model, self.peeks = Linear(), []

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
    with patch("reshuffle.lightning.data_parallel_rank", return_value=0):
        module, trainer = Module(), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=EPOCHS)
        trainer.fit(module, DataModule(DataLoader(make_dataset(), 8)))
        check(module.model, module.peeks)
    with patch("reshuffle.transformers.data_parallel_rank", return_value=0), TemporaryDirectory() as folder:
        options = {"use_cpu": True, "save_strategy": "no", "num_train_epochs": EPOCHS, "report_to": []}
        model, peeks, arguments = Linear(), [], transformers.TrainingArguments(folder, **options)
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
    with patch("reshuffle.lightning.data_parallel_rank", return_value=0):
        module, trainer = Plain(Linear()), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1)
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
            return wrapped(super().train_dataloader(), wrap)

    def mask(items):
        return {"x": torch.randint(100, (len(items),), generator=generator)}

    generator, dataset = torch.Generator().manual_seed(rank), Dataset(socket, tail="pad")
    with patch("reshuffle.lightning.data_parallel_rank", return_value=0):
        module, trainer = Module(Linear()), lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1)
        trainer.fit(module, Data(DataLoader(dataset, 40, collate_fn=mask)))
    (folder / f"{rank}.json").write_text(json.dumps(module.model.trained_on))


def test_a_split_models_ranks_get_the_same_random_batches_through_a_wrapper(up, tmp_path):
    run_group(tmp_path, partial(mask_in_a_split_model, tmp_path, copies), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()


def test_a_split_models_ranks_get_the_same_random_batches_through_a_thread(up, tmp_path):
    run_group(tmp_path, partial(mask_in_a_split_model, tmp_path, on_a_thread), [up(1).socket("w0")] * 2)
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
    dataset, model = Dataset(socket, tail="pad", transform=lambda *_: {"x": 0}), Linear()
    arguments = TrainingArguments(folder, use_cpu=True, save_strategy="no", num_train_epochs=1)
    with patch("reshuffle.transformers.data_parallel_rank", return_value=0):
        Fetching(model, arguments, train_dataset=dataset, data_collator=mask).train()
    (folder / f"{rank}.json").write_text(json.dumps(model.trained_on))


def test_a_split_models_ranks_get_the_same_random_batches_if_a_subclass_fetches_them(up, tmp_path):
    run_group(tmp_path, partial(mask_under_a_trainer_that_fetches_itself, tmp_path), [up(1).socket("w0")] * 2)
    assert (tmp_path / "0.json").read_text() == (tmp_path / "1.json").read_text()
