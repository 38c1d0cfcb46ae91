"""A `corpus add` while a requeued job fills its new disks counts from epoch 0, and so rewrites the epoch
of its checkpoint, for good.

Promise: `add` prints "the epoch after the last release. Slices that trainers already have do not change,
and checkpoints stay valid" (docs/recipes.md). The only stated exception is a job that "had gone back", and
the command warns of that.

Seen: a job with --job and --manifest has released epochs 0 to 5, and has a checkpoint in the middle of 5.
It is requeued on new machines. Before they have their first slices, which takes a whole pass over the
corpus, an operator adds a source. The command prints {"from_epoch": 0}, with no warning. The checkpoint
then raises StateMismatch, even on the first machines, since the change is now beside the manifest. A
resume by `from_step=` gets no error: it trains on some samples twice.

Cause: `JobSpec::changed` (plan/src/grid/changes.rs) takes a record with no release for a job that has
never had one. The change files, by which a job outlasts its machines, do not note how far it has come.

Control: the same addition comes a moment later, once the requeued job has released epoch 5.
"""

import json
import subprocess
import sys

from _rig import CONTROL, ROOT, Run, cli, main, need, write_files

TRAINER = """
import json, sys
import reshuffle, reshuffle.torch
dataset = reshuffle.torch.Dataset(sys.argv[1], tail="pad")
if sys.argv[2] == "save":
    dataset.set_epoch(5)
    for index in range(100):
        dataset[index]
    print(json.dumps(dataset.state_dict(consumed=100)))
else:
    try:
        dataset.load_state_dict(json.loads(sys.argv[2]))
        dataset.set_epoch(5)
        print("resumes")
    except reshuffle.StateMismatch as error:
        print(error, file=sys.stderr)
        print("raises StateMismatch")
"""


def trainer(job, order):
    argv = [sys.executable, "-c", TRAINER, job.sockets[0], order]
    return subprocess.run(argv, stdout=subprocess.PIPE, text=True, check=True, timeout=80).stdout.strip()


def check():
    names = write_files(ROOT / "data", "s", 200)
    write_files(ROOT / "news", "n", 100)
    cli("index", ROOT / "data", "--manifest", ROOT / "job.manifest")
    line = [
        "--job",
        "pretrain",
        "--corpus",
        ROOT / "data",
        "--readers",
        4,
        "--manifest",
        ROOT / "job.manifest",
    ]
    with Run(["first"], *line) as job:
        for epoch in range(5):
            job.keys(epoch)
        state = trainer(job, "save")
        before = [key for key, step, _ in job.slices(5)[0] if step < 25]
        need(len(before) == 100, "25 steps are not 100 samples")
    with Run(["new"], *line) as job:
        if CONTROL:
            job.keys(5)
        added = job.corpus("add", f"news={ROOT / 'news'}", must=False)
        print(added.stderr, added.stdout, sep="")
        if added.returncode:
            return False, "the addition was not confirmed before the first release"
        on_new = trainer(job, state)
        after = job.keys(5, from_step=25, members=["w0"])
    with Run(["first"], *line) as job:
        on_first = trainer(job, state)
    twice, never = len(set(before) & set(after)), len(set(names) - set(before) - set(after))
    return twice or never or {on_new, on_first} != {"resumes"}, (
        f"after epoch 5, add printed {json.loads(added.stdout)}; the checkpoint {on_new} on the new machine, and {on_first} on the "
        f"first; by from_step, {twice} of 200 samples came twice and {never} never"
    )


main(check)
