"""Under `peers`, an early start with a `--repeat` over 1 costs about 1.8 passes, with no fault, if 32
threads of each machine read at once.

That is as many reads as 8 ranks with 4 loader processes make. S18: an early start has the same link
bytes; S55; CHANGELOG.md: it "costs one pass". Cause: every 1.5 s, each worker fetches all
of its awaited repeats from the sender, whatever the link's rate. See
journal/bugs/transports/many-reads-of-repeats-took-the-link.md. Control: no early start.
"""

from concurrent.futures import ThreadPoolExecutor

from _job import *  # noqa: F403


def case(root):
    job = Job(root / "run", 8, "--source", "a=synthetic:samples=600,size=50000", "--repeat", "a=3",  # noqa: F405
              "--readers", 16, "--transport", "peers", "--rate", "8Mbit", "--spare", 1)  # fmt: skip

    def work(name):
        part = job.worker(name).epoch(0, progress=False, early_start=not CONTROL)  # noqa: F405
        return all(ThreadPoolExecutor(32).map(lambda at: len(part[at]), range(len(part))))

    assert set((got := job.on_each(work, 140)).values()) == {True}, got
    passes = wait_for(lambda: job.status()["epochs"], 60, "epoch 0 in status")[0]["link_bytes"] / 30e6  # noqa: F405
    return passes < 1.1, f"epoch 0 cost {passes:.2f} passes"


main(case)  # noqa: F405
