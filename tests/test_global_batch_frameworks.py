"""FSDP2 and our modules for frameworks, in a job with readers."""

import re
from functools import partial
from itertools import chain, islice

import pytest
import torch
from torch.utils.data import DataLoader

from cluster import TORCHRUN, free_port
from conftest import opener
from framework_runs import Linear, numbers_in
from reshuffle.torch import Dataset, EpochLoader
from test_examples import EXAMPLES
from test_stream_ranks import on_ranks

EPOCHS = 5

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.fixture
def open_dataset(up):
    return opener(up(1, "--readers", 6))


@pytest.fixture
def epochs(open_dataset):
    """Each epoch's samples under "drop", where the holes make their lengths differ."""
    dataset, epochs = open_dataset("drop"), []
    for epoch in range(EPOCHS):
        dataset.set_epoch(epoch)
        epochs.append([item["x"] for item in dataset])
    assert any(len(it) != len(open_dataset("drop")) for it in epochs)
    return epochs


def test_lightning_trains_and_validates_on_epochs_whose_lengths_differ(open_dataset, epochs):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    validated_after = []

    class Module(Plain):
        def validation_step(self, batch):
            validated_after.append(len(self.model.trained_on))

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.01)

    class Data(DataModule):
        def val_dataloader(self):
            return [0]

    trainer, module = (
        lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=EPOCHS),
        Module(Linear()),
    )
    trainer.fit(module, datamodule=Data(DataLoader(open_dataset("drop"), 6)))
    assert module.model.trained_on == list(chain(*epochs))
    assert validated_after == [sum(map(len, epochs[: it + 1])) for it in range(EPOCHS)]


def test_lightning_resumes_a_batch_sampler(open_dataset, tmp_path):
    import lightning

    from lightning_modules import Plain
    from reshuffle.lightning import DataModule

    class Module(Plain):
        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), 0.01)

    def fit(checkpoint=None, **limit):
        trainer = lightning.Trainer(accelerator="cpu", barebones=True, max_epochs=2, **limit)
        dataset, module = open_dataset("uneven"), Module(Linear())
        data = DataModule(DataLoader(dataset, batch_sampler=dataset.batch_sampler(12)))
        trainer.fit(module, datamodule=data, ckpt_path=checkpoint)
        trainer.save_checkpoint(tmp_path / "saved")
        return module.model.trained_on

    whole = fit()
    assert sorted(whole) == sorted([*range(101)] * 2)
    assert fit(max_steps=4) + fit(tmp_path / "saved") == whole


def read_elastically(state, stop, _rank, socket):
    dataset = Dataset(socket, tail="drop", elastic=True, transform=lambda key, _: key)
    loader = EpochLoader(DataLoader(dataset, batch_sampler=dataset.batch_sampler(18), collate_fn=list))
    if state:
        loader.load_state_dict(state)
        loader.set_epoch(loader.next_epoch)
    batches = list(islice(loader, stop))
    loader.commit(len(batches))
    return batches, loader.state_dict()


def test_a_process_group_with_unequal_ranks_has_the_same_global_batches(up):
    def train(workers, state=None, stop=None):
        batches, states = zip(
            *on_ranks(cluster, workers, partial(read_elastically, state, stop)), strict=True
        )
        return [sorted(chain(*parts)) for parts in zip(*batches, strict=True)], states[0]

    cluster = up(2, "--readers", 6)
    first, state = train(["w0", "w1", "w1"], stop=2)
    cluster.command("members", "remove", "w0")
    assert first + train(["w1"], state)[0] == train(["w1"])[0]


def test_the_trainer_steps_at_the_end_of_each_such_epoch_and_resumes(open_dataset, epochs, tmp_path):
    from transformers import TrainingArguments

    from reshuffle.transformers import Trainer

    def train(checkpoint=None):
        options = {"per_device_train_batch_size": 6, "gradient_accumulation_steps": 4, "save_steps": 6}
        arguments = TrainingArguments(tmp_path, use_cpu=True, num_train_epochs=EPOCHS, **options)
        trainer = Trainer(Linear(), arguments, train_dataset=open_dataset("drop"))
        trainer.train(checkpoint)
        assert trainer.state.global_step == sum(-(-len(it) // 24) for it in epochs)
        return trainer.model.trained_on

    assert train() == list(chain(*epochs))
    assert train(tmp_path / "checkpoint-6") == list(chain(*epochs[1:]))[48:]


def test_accelerate_takes_a_batch_sampler(open_dataset):
    from accelerate import Accelerator

    from reshuffle.accelerate import prepare

    dataset = open_dataset("uneven")
    loader = prepare(Accelerator(cpu=True), DataLoader(dataset, batch_sampler=dataset.batch_sampler(12)))
    first, second = numbers_in(loader), numbers_in(loader)
    assert first != second
    assert sorted(first) == sorted(second) == list(range(101))


@pytest.mark.slow
def test_fsdp_that_is_killed_and_resumed_on_other_machines_and_ranks_has_the_same_losses(
    site, digits, tmp_path
):
    def launch(hosts, ranks, output, kill_after=None):
        script = [EXAMPLES / "train_fsdp.py", digits, tmp_path / output, "--epochs", 2]
        script += ["--step-s", 0.1 * bool(kill_after)]
        command = [*TORCHRUN, "--nproc-per-node", ranks, *script]
        variables = {"RESHUFFLE_CORPUS": digits / "train", "MASTER_PORT": free_port(), "OMP_NUM_THREADS": 1}
        machines = site.launch(hosts, "--readers", 16, "--transport", "relay", command=command, **variables)
        if kill_after:
            machines[0].await_line(f"step {kill_after}: ")
            for machine in machines:
                machine.cut_power()
        else:
            assert {it.exit_code() for it in machines} == {0}
        lines = re.findall(r"step (\d+): loss ([\d.]+)", machines[0].log.read_text())
        return {int(step): float(loss) for step, loss in lines}

    stages = [launch("ab", 2, "broken", 12), launch("a", 4, "broken", 46), launch("abc", 1, "broken")]
    whole = launch("a", 1, "whole")
    assert sorted({*chain(*stages)}) == list(whole)
    assert 1 < min(stages[1]) < min(stages[2])
    for losses in stages:
        assert losses == pytest.approx({step: whole[step] for step in losses}, rel=1e-3)
    assert whole[max(whole)] < whole[1] / 4
