"""A worker's check of its memory ignores `--repeat`, so it takes on a job that it cannot hold, and
crashes.

Promise: "A node plans no job that would take over half of its memory, and says so"
(docs/promises-in-detail.md). Its memory is the least of the machine's, its control group's and `ulimit -v`
(docs/monitoring.md).

Seen: a source of 120,000 samples at `--repeat 100` gives each of two workers a slice of 6 million. A
worker with `ulimit -v` of 1 GiB reckons with 52 MB, plans the job, and aborts on a failed allocation.
Nothing names the cause, and it aborts again after each restart. Without a limit it takes some 300 bytes
for each place in its slice.

Cause: `JobSpec::worker_memory_bytes` (crates/plan/src/memory.rs) goes by the corpus's samples over the
workers. It knows neither the weights nor how many readers this worker has.

Control: slices of the same length from 12 million samples at a weight of 1. The worker refuses, and says
why.
"""

import time

from _job import CONTROL, Job, is_running, main

LIMIT = 1 << 30


def peak_bytes(pid):
    try:
        return int(open(f"/proc/{pid}/status").read().split("VmHWM:")[1].split()[0]) << 10
    except (OSError, IndexError):
        return 0


def case(root):
    samples, weight = (12_000_000, 1) if CONTROL else (120_000, 100)
    source = ["--source", f"a=synthetic:samples={samples},size=16", "--repeat", f"a={weight}"]
    job = Job(root / "run", 2, *source, "--readers", 8, "--transport", "peers")
    job.kill("w0", "w1")
    job.nodes["w0"]["argv"][:0] = ["prlimit", f"--as={LIMIT}", "--core=0"]
    logged = len(job.log("w0"))
    job.start("w0")
    pid, peak, deadline = job.nodes["w0"]["pid"], 0, time.monotonic() + 40
    job.nodes["w1"]["argv"][:0] = ["prlimit", f"--as={LIMIT}", "--core=0"]
    job.start("w1")
    job.on_each(lambda name: job.worker(name).epoch(0, progress=False), seconds=0)
    while is_running(pid) and "memory" not in job.log("w0") and time.monotonic() < deadline:
        peak = max(peak, peak_bytes(pid))
        time.sleep(0.02)
    time.sleep(0.5)
    code, lines = job.restarted["w0"].poll(), job.log("w0")[logged:].splitlines()
    said = [line for line in lines if "memory" in line][-1:]
    seen = f"with a limit of {LIMIT >> 20} MiB the worker peaked at {peak >> 20} MiB, ended with {code}, and said {said}"
    return code in (None, 2) and peak <= LIMIT / 2, seen


main(case)
