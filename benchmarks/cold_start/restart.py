"""Kills a job half-way through its second epoch, just after a checkpoint, and launches it again."""

import contextlib
import time

from .bench import Bench, Figures

# `same` keeps every machine and disk, `replaced` swaps one for an empty one, and `fewer` goes on without it.
KINDS = ["same", "replaced", "fewer"]
COLUMNS = {
    "first_batch_s": "first batch, s",
    "end_s": "end of the epoch, s",
    "store_mb": "MB from the store",
    "received_mb": "MB received in all",
    "repeated": "samples repeated",
    "missed": "missed",
}


def global_batch(machines: int) -> int:
    """Streaming and LitData ask for the same global batch after a resume, so it must suit both counts."""
    return 16 * machines * (machines - 1)


def even_samples(samples: int, machines: int) -> int:
    """The nearest count for which no loader pads or drops, even with two processes on each machine."""
    unit = 4 * global_batch(machines)
    return max(1, round(samples / unit)) * unit


def measure(bench: Bench, loader: str, kind: str) -> Figures:
    count = bench.args.machines
    batch, job = global_batch(count), {"epochs": 2, "state": str(bench.root / "state.pt")}
    with contextlib.ExitStack() as stack, contextlib.ExitStack() as last:
        machines = [stack.enter_context(bench.machine(loader, it)) for it in range(count - 1)]
        machines.append(last.enter_context(bench.machine(loader, count - 1)))
        before = bench.launch(
            loader, machines, **job, batch=batch // count, stop_step=bench.samples // batch // 2
        )
        if kind != "same":
            machines.pop()
            last.close()
        if kind == "replaced":
            machines.append(last.enter_context(bench.machine(loader, count - 1)))
        for it in machines:
            # Streaming refuses to start beside the shared memory of a killed job.
            it.clear_shared_memory()
        # The killed job's last requests must not count.
        time.sleep(1)
        bench.counts()
        received = sum(it.received_bytes() for it in machines)
        began = time.time()
        after = bench.launch(loader, machines, **job, batch=batch // len(machines), resumes=True)
        received = sum(it.received_bytes() for it in machines) - received
    unbroken = sorted(number for it in before for number in it["samples"][0])
    assert unbroken == list(range(bench.samples)), f"{loader} repeats or misses samples with no restart"
    read = [number for it in before + after for number in it["samples"][-1]]
    return {
        "loader": f"{loader}, {kind}",
        "first_batch_s": max(it["first_batch"] for it in after) - began,
        "end_s": max(it["ends"][0] for it in after) - began,
        "store_mb": round(bench.counts()["bytes"] / 1e6),
        "received_mb": round(received / 1e6),
        "repeated": len(read) - len(set(read)),
        "missed": bench.samples - len(set(read)),
    }
