"""If all workers begin to lose 70% of the multicast datagrams, one of the next epochs takes 10 to 40 s instead of a few.

Cause: the sender cuts its rate to see whether that cures the loss (crates/sender/src/multicast/rate.rs). Only new frames can show
that it does not, and they wait behind repairs that now go at the low rate. See journal/a-slow-epoch-under-heavy-loss.md.

Control: nothing is lost. It makes its own network namespaces.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.path.append(str(Path(__file__).parents[3] / "benchmarks"))

import fabric_job
from _job import CONTROL, main

import reshuffle

FLAGS = "--workers 5 --samples 40 --sample-size 1500000 --mtu 1500"
OPTIONS = fabric_job.argument_parser(__doc__).parse_args(FLAGS.split())
FABRIC = fabric_job.build_fabric(OPTIONS)


def case(_):
    fabric_job.Job(FABRIC, OPTIONS, ["--transport", "multicast", "--rate", "200Mbit"])
    workers = [reshuffle.connect(fabric_job.RUN / name / "worker.sock") for name in FABRIC.workers]

    def seconds_of(epoch):
        time.sleep(1)
        began = time.monotonic()
        with ThreadPoolExecutor(len(workers)) as threads:
            assert sum(threads.map(lambda it: len(it.epoch(epoch, 200, progress=False)), workers)) == 40
        return round(time.monotonic() - began, 1)

    seconds = [seconds_of(0)]
    time.sleep(1)
    for name in [] if CONTROL else FABRIC.workers:
        FABRIC.lose_datagrams(name, 0.7)
    # A whole pass takes 2.4 s.
    while len(seconds) < 10 and max(seconds) < 8:
        seconds.append(seconds_of(len(seconds)))
    return max(seconds) < 8, f"epochs took {seconds} s"


main(case)
