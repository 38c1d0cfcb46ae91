"""Runs examples/train.py under elastic torchrun, and records what each rank trains on in each launch.

    record_elastic.py RECORD STALLS ARGUMENTS...

STALLS is JSON, {worker: step}. That worker's ranks stop at that step until they are killed, once, so that a
test can change the machines at a known point. Steps are counted in the optimizer's state, so that a
checkpoint has them.
"""

import importlib
import json
import os
import signal
import sys
from pathlib import Path

from torch.optim.optimizer import register_optimizer_step_pre_hook

import reshuffle
from training_record import start_recording, take_record


def steps_that_count(record):
    """For each launch, each rank's steps that the final model has in it."""
    marks = sorted(Path(record).glob("*/resumed-after"), key=lambda mark: mark.stat().st_mtime_ns)
    starts = [int(mark.read_text()) for mark in marks]
    return [
        [steps[: end and end - start] for steps in take_record(mark.parent)]
        for mark, start, end in zip(marks, starts, [*starts[1:], None], strict=True)
    ]


def main():
    record, stalls, *sys.argv[1:] = sys.argv[1:]
    worker, launch = reshuffle.connect().name(), Path(record, os.environ["MASTER_PORT"])
    launch.mkdir(exist_ok=True)
    mark, stalled = launch / "resumed-after", Path(record, f"{worker}-stalled")

    def count_step(optimizer, *_):
        taken = optimizer.param_groups[0].get("steps_taken", 0)
        optimizer.param_groups[0]["steps_taken"] = taken + 1
        if os.environ["RANK"] == "0" and not mark.exists():
            mark.write_text(str(taken))
        if taken == json.loads(stalls).get(worker) and not stalled.exists():
            stalled.touch()
            signal.pause()

    register_optimizer_step_pre_hook(count_step)
    start_recording(launch)
    sys.path.insert(0, str(Path(__file__).parent.parent / "examples"))
    importlib.import_module("train").main()


if __name__ == "__main__":
    main()
