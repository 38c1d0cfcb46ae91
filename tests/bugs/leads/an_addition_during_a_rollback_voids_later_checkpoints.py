"""An addition while the job has gone back to an earlier epoch makes its latest checkpoint unusable.

Promise: after `corpus add`, "slices that trainers already have do not change, and checkpoints stay valid"
(docs/recipes.md). The page states the StateMismatch as a limit, but not the wrong resume.

Seen: a job has a checkpoint in the middle of epoch 4. A trainer goes back to epoch 1, and a source is
added. The checkpoint then raises StateMismatch. A resume by `from_step=` gets no error, and trains on 33
of 200 samples twice.

Cause: `JobSpec::changed` (crates/plan/src/grid/changes.rs) begins an addition after the last release, and
not after the highest.

Control: the trainer asks for epoch 4 again.
"""

from _ranks import CannotJudge, Job, main

import reshuffle
import reshuffle.torch


def read(_rank, epochs):
    dataset = reshuffle.torch.Dataset(tail="pad")
    for epoch in epochs:
        dataset.set_epoch(epoch)
        keys = [dataset[it][0] for it in range(100)]
    return keys, dataset.state_dict(consumed=100)


def resume(_rank, state):
    dataset = reshuffle.torch.Dataset(tail="pad")
    dataset.load_state_dict(state)
    try:
        dataset.set_epoch(4)
    except reshuffle.StateMismatch:
        return "raises StateMismatch"
    return "resumes"


def resume_bare(_rank):
    with reshuffle.connect() as worker:
        return list(worker.epoch(4, 30, from_step=25, members=["w0"]).keys)


def check(is_control):
    with Job() as job:
        job.start(1, "--source", f"web={job.source('web', 200)}", "--readers", 4)
        ((before, state),) = job.ranks([1], read, range(5))
        job.ranks([1], read, [4 if is_control else 1])
        try:
            first = job.add("news", 100)
        except CannotJudge as refusal:
            if is_control:
                raise
            return False, f"the addition was not confirmed: {refusal}"
        (outcome,), (after,) = job.ranks([1], resume, state), job.ranks([1], resume_bare)
    twice, never = len(set(before) & set(after)), 200 - sum(it.startswith("web/") for it in {*before, *after})
    return bool(twice or never or outcome != "resumes"), (
        f"the addition holds from epoch {first}; epoch 4's checkpoint {outcome}; by from_step, {twice} of 200 samples come twice and {never} never"
    )


main(check)
