"""Real training frameworks under torchrun: stock use raises, and the fixes that the errors name are right.

Those that have a module of ours for a fix go on in test_framework_examples.py.
"""

import json
import subprocess
from dataclasses import dataclass

import pytest

from cluster import PATIENCE_S, start_ranks, write_corpus

SAMPLES = 100
FIXED = ("--fix-division", "--fix-epochs")


@dataclass
class Run:
    exit_code: int
    log: str
    steps: list[list[dict]]
    """Each rank's training steps."""

    def trained_on(self, epoch):
        """The numbers of the samples that reached a training step, on any rank."""
        steps = (step for rank in self.steps for step in rank if step["epoch"] == epoch)
        return sorted(number for step in steps for number in step["numbers"])

    def error(self, name):
        """The lines that show that exception, which must have ended the run."""
        assert self.exit_code != 0
        return "\n".join(line for line in self.log.splitlines() if f"reshuffle.errors.{name}: " in line)


@pytest.fixture
def train(up, tmp_path):
    """`train("lightning", *flags)` runs train_with.py on two workers."""
    write_corpus(tmp_path / "corpus", SAMPLES)
    cluster = up(2, corpus=tmp_path / "corpus")

    def run(framework, *flags, ranks=2):
        arguments = [framework, tmp_path, *map(cluster.socket, cluster.workers), *flags]
        streams = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
        with start_ranks(ranks, "train_with.py", *arguments, **streams) as agent:
            log = agent.communicate(timeout=2 * PATIENCE_S)[0].decode()
        print(log)
        steps = []
        for record in sorted(tmp_path.glob("rank*.jsonl")):
            steps.append([json.loads(line) for line in record.read_text().splitlines()])
            record.unlink()
        return Run(agent.returncode, log, steps)

    return run


@pytest.mark.parametrize(
    ("framework", "fix"),
    [
        ("pytorch", "no sampler"),
        ("accelerate", "reshuffle.accelerate.prepare(accelerator, loader)"),
        ("accelerate-dispatch", "reshuffle.accelerate.prepare(accelerator, loader)"),
        ("accelerate-iterable", "reshuffle.accelerate.prepare(accelerator, loader)"),
        ("fabric", "setup_dataloaders(loader, use_distributed_sampler=False)"),
        ("lightning", "reshuffle.lightning.DataModule(loader)"),
        ("transformers", "use reshuffle.transformers.Trainer"),
    ],
)
def test_stock_use_raises_before_the_first_step(train, framework, fix):
    run = train(framework)
    assert run.steps == []
    assert fix in run.error("DividedTwice")


@pytest.mark.parametrize(
    ("framework", "fix"),
    [
        ("pytorch", "call dataset.set_epoch(epoch) before each pass"),
        ("lightning", "reshuffle.lightning.DataModule(loader)"),
        ("transformers", "use reshuffle.transformers.Trainer"),
    ],
)
def test_a_second_pass_over_an_epoch_raises_within_a_few_steps(train, framework, fix):
    run = train(framework, "--fix-division")
    assert SAMPLES <= len(run.trained_on(0)) < 1.5 * SAMPLES
    assert fix in run.error("EpochRepeated")


@pytest.mark.parametrize("framework", ["pytorch", "fabric"])
def test_with_the_fixes_every_sample_is_trained_on_once_an_epoch(train, framework):
    run = train(framework, *FIXED, ranks=4)
    assert run.exit_code == 0
    assert [run.trained_on(epoch) for epoch in range(3)] == [list(range(SAMPLES))] * 3
