"""What a launched job should have drawn, as `reshuffle slice` prints it for a single worker."""

import contextlib
import itertools
import json
import subprocess
import time

from job import command
from rounds import until


def slice_of(folder, epoch, *flags):
    whole = ["--worker", "w0", "--members", "w0"]
    code, out, _ = command("reshuffle", "slice", folder, "--epoch", epoch, *whole, *flags, timeout=60)
    return [*map(json.loads, out.split())] if code == 0 else None


@contextlib.contextmanager
def record_of(site, line):
    """That of a new job with the same flags, which no fault has touched. Only the job's own has changes."""
    if site.curator:
        keys = ["--credentials", site.root / "keys"]
        folders = [site.disks[host].path / "dir" for host in [site.head, *site.hosts]]
        folder = next(it for it in folders if slice_of(it, 0, *keys))
        yield lambda *words: slice_of(folder, *words, *keys)
        return
    folder = site.root / f"reference-{time.monotonic()}"
    with (site.root / "reference.log").open("a") as log:
        argv = ["reshuffle", "up", "--dir", folder, "--workers", "1", *site.job_flags(line)]
        job = subprocess.Popen(argv, stdout=log, stderr=log)
    try:
        assert until(lambda: time.sleep(0.3) or slice_of(folder, 0), 60), "the reference job did not start"
        yield lambda *words: slice_of(folder, *words)
    finally:
        job.terminate()
        job.wait()


def note_draws(site):
    """Of each epoch that the latest job has trained on, under each of its lines of mixes. For some of those
    in which it has resumed, also where each step begins.
    """
    if not (site.settings["readers"] or site.settings["stage"]) or not (steps := site.steps()):
        return
    resumed = sorted({it["epoch"] for last, it in itertools.pairwise(steps) if it["t"] > last["t"] + 2})
    in_detail = site.rng.sample(resumed, min(4, len(resumed))) if site.settings.get("by_steps") else []
    for number, line in enumerate(site.lines):
        with record_of(site, line) as slice_at:
            for epoch in range(max(max(it.get("epochs", [it["epoch"]])) for it in steps) + 4):
                keys, starts = slice_at(epoch), []
                while epoch in in_detail and (rest := slice_at(epoch, "--from-step", len(starts))):
                    starts.append([len(starts), len(keys) - len(rest)])
                site.note("draws", line=number, epoch=epoch, keys=keys, starts=starts)
