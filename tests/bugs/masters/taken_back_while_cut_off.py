"""docs/promises.md: a slice "stays readable" until all local ranks have asked for another epoch (a known
limit).

The trainer on w0 asks for epoch 2, gives up, and is restarted at epoch 1, which it gets at once. Its worker
had just been cut off, so the master releases epoch 2 on the old request. After the cut the trainer's reads
raise SliceExpired. Correct: it is not given epoch 1, or its reads do not fail.

Cause: the worker hands the slice back unacknowledged (node/src/worker/trainers/mod.rs:294), and a majority's
vote is enough (master/election.rs:229).
"""

import time
from concurrent.futures import ThreadPoolExecutor

import reshuffle

from _rig import CONTROL, Job, case, in_thread


def main():
    with Job() as job:
        job.start(3, "a")
        assert not job.ask(2, ["w0", "w1"], 2)
        job.cut(["w0"], "a")
        time.sleep(2 * CONTROL)
        with ThreadPoolExecutor() as threads:
            threads.submit(job.ask, 2, ["w2"], 3)
            part = job.ask(1, ["w0"], 3).get("w0")
        job.heal()
        if part is None:
            return True, "the trainer was not given epoch 1 while its request for epoch 2 might stand"
        time.sleep(3)
        in_thread(job.ask, 1, ["w1", "w2"], 20)
        try:
            return True, f"the trainer read its {len(list(part))} samples"
        except reshuffle.SliceExpired:
            return (
                False,
                "a trainer was given epoch 1, asked for nothing else, and its reads raise SliceExpired",
            )


case(main)
