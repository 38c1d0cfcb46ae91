"""Each framework's example on several workers, judged by a record of what each rank trained on."""

import contextlib
import json
import subprocess
import sys
from pathlib import Path

import pytest

from cluster import TORCH_VARIABLES, Process, free_port
from training_record import assert_each_once, labels_of, take_record

EPOCHS = 3
LOST_STEPS = 2


@pytest.fixture
def example(digits, tmp_path):
    """`launch = example("train_lightning")`, whose calls share one folder of checkpoints."""
    with contextlib.ExitStack() as stack:

        def start(name, epochs=EPOCHS):
            script = Path(__file__).with_name("launch_example.py")
            launcher = Process(
                [sys.executable, script, name, tmp_path, digits, tmp_path / "output", f"--epochs={epochs}"],
                variables=TORCH_VARIABLES,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                text=True,
            )
            stack.enter_context(launcher)

            def launch(sockets, ranks, checkpoint_after=None, crash_in_save=None):
                """Each rank's steps that count: to the end, or to a checkpoint that a crash then follows."""
                crash_after = (
                    checkpoint_after + LOST_STEPS if checkpoint_after and not crash_in_save else None
                )
                order = {"sockets": sockets, "ranks": ranks, "port": free_port(), "crash_after": crash_after}
                print(json.dumps(order | {"crash_in_save": crash_in_save}), file=launcher.stdin, flush=True)
                assert set(json.loads(launcher.stdout.readline())) == {1 if checkpoint_after else 0}
                record = take_record(tmp_path)
                assert len(record) == len(sockets) * ranks
                assert not crash_after or {len(steps) for steps in record} == {crash_after}
                return [steps[:checkpoint_after] for steps in record]

            return launch

        yield start


@pytest.mark.parametrize(
    ("name", "second_checkpoint_after"),
    [("train_lightning", 25), ("train_transformers", 25), ("train_accelerate", 27)],
)
def test_every_sample_is_trained_on_once_an_epoch_across_resumes(
    up, digits, example, name, second_checkpoint_after
):
    """One resume on the same three machines, and one on two of them with two ranks each."""
    cluster, launch = up(3, corpus=digits / "train"), example(name)
    sockets = [cluster.socket(worker) for worker in cluster.workers]
    first = launch(sockets, 1, checkpoint_after=15)
    second = launch(sockets, 1, second_checkpoint_after)
    cluster.kill("w2")
    cluster.command("members", "remove", "w2")
    third = launch(sockets[:2], 2)
    assert (second[0][0]["epoch"], second[0][-1]["epoch"], third[0][0]["epoch"]) == (0, 1, 1)
    assert_each_once(first + second + third, digits, EPOCHS, padding=[0, 3, 3])


@pytest.mark.parametrize("name", ["train_transformers", "train_accelerate"])
def test_a_kill_during_a_save_costs_only_that_checkpoint(up, digits, example, name):
    sockets, launch = [up(1, corpus=digits / "train").socket("w0")], example(name, epochs=1)
    first = launch(sockets, 1, checkpoint_after=10, crash_in_save=3)
    assert_each_once(first + launch(sockets, 1), digits, epochs=1, padding=0)


def test_ranks_with_one_data_parallel_rank_get_the_same_batches(up, digits, example):
    """Each stage of each replica has a machine to itself, and the checkpoint falls between their turns."""
    cluster, launch = up(4, corpus=digits / "train"), example("train_parallel", epochs=2)
    sockets = [cluster.socket(worker) for worker in cluster.workers]
    before = launch(sockets, 2, checkpoint_after=15)
    after = launch(sockets, 2)

    ranks = [earlier + later for earlier, later in zip(before, after, strict=True)]
    assert ranks[0::2] == ranks[1::2], "the two halves of each stage"
    first_stages, last_stages = ranks[0:4:2], ranks[4:8:2]
    assert_each_once(first_stages, digits, epochs=2, padding=3)
    label = labels_of(digits)
    for first, last in zip(first_stages, last_stages, strict=True):
        assert [[label[image] for image in step["images"]] for step in first] == [s["labels"] for s in last]
