"""docs/python-client.md: "Calls give up the GIL, and a slice may be used from threads".

A script that ends while a daemon thread waits for its worker (for an epoch, or in a read) can die of SIGSEGV,
or print a Rust panic, so a finished run counts as failed. It is about 1 exit in 100 as it is, and most of
them if a C library takes a moment to unload, as here.

Cause: python/src/lib.rs:208 calls `Python::attach` every 50 ms, also once the interpreter is gone.
`--control` has the thread sleep instead.
"""

import subprocess
import sys

from _rig import run

RUNS = 12
TRAINER = """
import ctypes, sys, threading, time, reshuffle
libc = ctypes.CDLL(None)
libc.__cxa_atexit(libc.usleep, ctypes.c_void_p(150_000), None)  # stands for a library's own clean-up
worker, waits = reshuffle.connect(sys.argv[1]), threading.Event()

def wait():
    while "--control" in sys.argv:
        waits.set(), time.sleep(0.05)
    worker.epoch(1, progress=False, on_wait=lambda _: waits.set())

threading.Thread(target=wait, daemon=True).start()
waits.wait(), time.sleep(0.005)
"""


def case(job):
    job.write_corpus([1000] * 40)
    job.begin(2)
    job.epoch(0)
    argv = [sys.executable, "-c", TRAINER, job.folder("w0") / "worker.sock", *sys.argv[1:]]
    ends = [subprocess.run(argv, capture_output=True, text=True, timeout=30) for _ in range(RUNS)]
    assert not any("Traceback" in end.stderr for end in ends), ends
    bad = [end.returncode for end in ends if end.returncode or "panicked" in end.stderr]
    return not bad, f"{len(bad)} of {RUNS} scripts crashed as they ended, with exit statuses {bad}"


run(case)
