"""The guides that go from a bucket to a resumed run, and the README's production line, run as pasted."""

import re
from pathlib import Path

import pytest

import folder_bucket
import rendezvous
from pages import ROOT, code_blocks, paste

IMAGES, LANGUAGE = ROOT / "docs/image-job.md", ROOT / "docs/language-model-job.md"
STEPS_AN_EPOCH = 31
# Stands in for the reader, who types the next command once a line has appeared. The output goes to `log`.
WAITING = """
exec 3>&1 > log 2>&1
trap 'cat log >&3' EXIT
await() { until tail -n +$((seen + 1)) log | grep -q "$1"; do [ $SECONDS -lt 220 ]; sleep 0.1; done; }
forget() { seen=$(wc -l < log); }
"""
# With this --rdzv-conf, torchrun neither starts without a slow machine nor takes one for dead.
PATIENT = f"last_call_timeout=600,{rendezvous.NO_EXPIRY}"
# What the README's loop takes from the rest of `train.py`. It stops in epoch 1, and notes the keys.
AROUND_THE_LOOP = """
import pathlib, torch
from torch.utils.data import DataLoader
torch.distributed.init_process_group("gloo")
checkpoint, epochs, decode = pathlib.Path("c.pt").exists() and torch.load("c.pt"), 2, lambda key, _: key

def train_step(keys):
    torch.distributed.barrier()
    if (epoch, n, checkpoint) == (1, 2, False):
        torch.save({"loader": loader.state_dict()}, "c.pt") if torch.distributed.get_rank() == 0 else None
        torch.distributed.barrier()
        raise SystemExit
    with open(f"epoch-{epoch}", "a") as file:
        file.write("".join(f"{key}\\n" for key in keys))
"""


def train_images(folder: Path, *, loses_a_machine: bool) -> list[tuple[int, int]]:
    """Returns the step and the number of ranks of each start."""
    (folder / "train.py").write_text(*code_blocks(IMAGES, "python"))
    upload, index, launch, status, lose, stop, resume = code_blocks(IMAGES, "sh")
    an_epoch_ends = "await 'ended at step'\n"
    if loses_a_machine:
        loss = f"forget\n{lose}await 'on 2 ranks'\n{an_epoch_ends}"
    else:
        launch, loss = launch.replace("is_host", f"{PATIENT},is_host"), "kill $third\n"
    steps = [upload, index, launch, an_epoch_ends, status, loss, stop, "forget\n", resume, an_epoch_ends]
    printed = paste("".join([folder_bucket.SETUP, WAITING, *steps]), folder)

    # A batch that a resume had skipped or repeated would shift the end of its epoch.
    for epoch, step, validated in re.findall(r"epoch (\d+) ended at step (\d+): \d+ of (\d+) right", printed):
        assert (int(step), int(validated)) == ((int(epoch) + 1) * STEPS_AN_EPOCH, 300), printed
    return [(int(step), int(ranks)) for step, ranks in re.findall(r"at step (\d+) on (\d+) ranks", printed)]


def test_the_image_job_resumes_on_fewer_machines_that_are_all_new(tmp_path):
    (first_step, first_ranks), (step, ranks) = train_images(tmp_path, loses_a_machine=False)
    assert (first_step, first_ranks, ranks) == (0, 3, 2)
    assert step >= 30


@pytest.mark.slow
def test_the_image_job_goes_on_without_a_lost_machine(tmp_path):
    """Torchrun's own timers are left as the guide has them, so a busy machine may start with two ranks."""
    steps, ranks = zip(*train_images(tmp_path, loses_a_machine=True), strict=True)
    assert ranks == (3, 2, 2)
    assert 0 == steps[0] < steps[1] <= steps[2]


def test_the_language_model_resumes_on_more_machines_with_another_mix(tmp_path):
    printed = paste("".join([folder_bucket.SETUP, "exec 2>&1\n", *code_blocks(LANGUAGE, "sh")]), tmp_path)
    saves = re.findall(r"saved step (\d+), in epoch (\d+): loss (.*)", printed)
    steps, epochs, losses = (list(map(float, it)) for it in zip(*saves, strict=True))
    assert steps == [20, 40, 60, 80, 100, 120], printed
    assert epochs[1] < 3 <= epochs[-1]
    assert losses[-1] < losses[0]


def test_the_readmes_production_line_trains_and_resumes(tmp_path):
    [loop], [commands] = (code_blocks(ROOT / "README.md", it, "In production") for it in ("python", "sh"))
    (tmp_path / "train.py").write_text(f"{AROUND_THE_LOOP}{loop}torch.distributed.barrier()")
    (tmp_path / "bucket/train").mkdir(parents=True)
    (tmp_path / "bucket/train/a.jsonl").write_text("".join(f'{{"row": {it}}}\n' for it in range(2048)))
    for old, new in {"gpu0": "127.0.0.1", "/nvme/reshuffle": "disk$n", "per-node 8": "per-node 1"}.items():
        commands = commands.replace(old, new)
    once, line = commands.strip().split("\n\n")
    line = line.replace("train.py", f"--rdzv-conf {PATIENT} train.py")
    launch = f"for n in 0 1 2 3; do {line} & done; wait\n"
    paste(f"{folder_bucket.SETUP}HOME=$PWD\n{once}\n{launch}test -f c.pt\n{launch}", tmp_path)
    for epoch in range(2):
        keys = (tmp_path / f"epoch-{epoch}").read_text().split()
        assert sorted(keys) == sorted(f"a.jsonl#{it}" for it in range(2048))
