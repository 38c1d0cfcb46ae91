"""docs/promises.md, "The disk budget": "Sample bytes stay within `--disk`". No fix is possible.

A worker that is started on another's folder inherits a file of that one's length. It cannot tell its slice
from side information until a master has spoken (node/src/worker/cache/reservation.rs:60), so it stays over
its own budget until then, and for the few moves that follow. The file never grows.
"""

import signal
import time

from _rig import run, wait_for

DISK = 3_000_000


def case(job):
    job.write_corpus([50_000] * 240)
    job.begin(6, start_workers=False)
    for name in job.names:
        job.worker(name, *["--disk", DISK] * (name == "w0"))
    job.epoch(0)
    job.kill("w0")
    job.kill("w1")
    job.nodes["m0"].send_signal(signal.SIGSTOP)
    job.folders = {"w0": job.root / "w1", "w1": job.root / "w0"}
    job.worker("w0", "--disk", DISK)
    job.worker("w1")
    time.sleep(2)

    def length():
        return (job.folder("w0") / "reshuffle.data").stat().st_size

    before, began = length(), time.monotonic()
    job.nodes["m0"].send_signal(signal.SIGCONT)
    assert wait_for(lambda: length() <= DISK, 30)
    return (
        before <= DISK,
        f"{before} bytes of {DISK} while no master spoke, and for {time.monotonic() - began:.2f} s after",
    )


run(case)
