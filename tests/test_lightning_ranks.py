"""Lightning's evaluations on the training loader, among several ranks."""

import os
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
import torch.distributed as dist
from torch.utils.data import DataLoader

from cluster import run_group, wait_until
from conftest import opener
from framework_runs import Linear
from reshuffle.torch import Dataset
from reshuffle.torch._group import from_all_ranks
from test_lightning import evaluating

pytestmark = pytest.mark.filterwarnings("ignore")


class Wrapper:
    def __init__(self, loader):
        self.loader = loader

    def __iter__(self):
        return iter(self.loader)

    def __len__(self):
        return len(self.loader)


class Prefetcher(Wrapper):
    """Its thread begins with the iterator."""

    def __iter__(self):
        self.passes = getattr(self, "passes", 0) + 1
        return (batch for it in [ThreadPoolExecutor().submit(list, self.loader)] for batch in it.result())


def new_parts(rank, socket, *, is_split=False, **options):
    """A Trainer, a module and a data module."""
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Split(lightning.pytorch.strategies.DDPStrategy):
        @property
        def distributed_sampler_kwargs(self):
            return {"num_replicas": 1, "rank": 0}

    ranks = dist.get_world_size()
    os.environ.update(TORCHELASTIC_RUN_ID="test", RANK=str(rank), LOCAL_RANK="0", WORLD_SIZE=str(ranks))
    options |= {"strategy": Split() if is_split else "ddp", "devices": 1, "num_nodes": ranks}
    dataset = Dataset(socket, tail="pad", timeout=60, transform=lambda key, _: {"x": int(Path(key).stem)})
    trainer = lightning.Trainer(accelerator="cpu", barebones=True, **options)
    return trainer, evaluating(Plain(Linear())), DataModule(DataLoader(dataset, 8))


def is_whole(samples):
    return {it for own in from_all_ranks(samples) for it in own} == set(range(101))


def evaluate_a_split_model(rank, socket):
    for wrap in Wrapper, Prefetcher:
        trainer, module, data = new_parts(rank, socket, is_split=True)
        wrapper = wrap(data.train_dataloader())
        for evaluate in trainer.validate, trainer.test, trainer.predict:
            evaluate(module, wrapper)
            first, second = from_all_ranks(module.passes.pop())
            assert (first, set(first)) == (second, set(range(101)))
    assert wrapper.passes == 3, "two threads would broadcast in one group"


def test_a_split_model_evaluates_equal_batches_behind_a_wrapper_before_any_fit(up, tmp_path):
    run_group(tmp_path, evaluate_a_split_model, list(map(up(2).socket, ["w0", "w1"])))


def wait_for_members(job, names):
    def have_heard():
        return all((known := job.connect(it).job()) and known.members == names for it in names)

    wait_until(have_heard, "the members have heard of the change")


def validate_or_resume(checkpoint, rank, socket):
    trainer, module, data = new_parts(rank, socket, max_epochs=2)
    data.val_dataloader, trainer.num_sanity_val_steps = data.train_dataloader, 2
    if not checkpoint:
        trainer.validate(module, data.train_dataloader(), verbose=False)
        assert is_whole(module.passes.pop())
        return
    trainer.fit(module, data, ckpt_path=checkpoint)
    assert is_whole(trained := module.model.trained_on)
    assert module.passes == [trained[:16], trained]


@pytest.mark.parametrize("is_sanity_check", [False, True])
def test_an_evaluation_on_the_training_loader_follows_a_change_of_members(up, tmp_path, is_sanity_check):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    job, checkpoint = up(2), tmp_path / "last.ckpt"
    job.command("members", "remove", "w1")
    wait_for_members(job, ["w0"])
    trainer = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=1)
    trainer.fit(Plain(Linear()), DataModule(DataLoader(opener(job)(), 8)))
    trainer.save_checkpoint(checkpoint)
    job.command("members", "add", "w1")
    wait_for_members(job, ["w0", "w1"])
    check = partial(validate_or_resume, checkpoint if is_sanity_check else None)
    run_group(tmp_path, check, list(map(job.socket, job.workers)))
