"""With --rounds and many small sources, the first round is several times the others' size, so the promised
disk is not enough.

Promise: docs/grid.md: with --rounds R, "a disk then needs 2 / R slices and the spare".

Seen: with no fault, 32 sources of 12 steps each, --rounds 64 and --spare 0.01. Each worker has a --disk of
1.25 times that sum. All exit with "needs 512000 bytes or more for its slice", which is twice the sum. With
no --disk, a data file was seen to grow to that size instead.

Cause: `Lot::read_in` in crates/plan/src/grid/lot.rs rounds each source's share of a round up, and all at
the same rounds. So round 0 has a row of each source, 32 where the mean is 6.

Control: the same files as one source.
"""

from _rig import CONTROL, main

import reshuffle

NAMES, SOURCES, EACH, SIZE, ROUNDS, SPARE = (
    ["w0", "w1"],
    [f"source{number}x" for number in range(32)],
    48,
    8000,
    64,
    0.01,
)


def trial(job):
    for name in SOURCES:
        job.files(f"corpus/{name}", EACH, SIZE)
    corpus = (
        ["--corpus", job.root / "corpus"]
        if CONTROL
        else [f"--source={name}={job.root / 'corpus' / name}" for name in SOURCES]
    )
    (
        job.master(
            *corpus,
            "--workers",
            2,
            "--readers",
            4,
            "--rounds",
            ROUNDS,
            "--spare",
            SPARE,
            "--transport",
            "peers",
        ),
        job.sender(*corpus),
    )
    disk = int(1.25 * (2 / ROUNDS + SPARE) * len(SOURCES) * EACH * SIZE / len(NAMES))
    for name in NAMES:
        job.worker(name, "--disk", disk)
    job.init()
    try:
        count = sum(map(len, job.epoch(0, NAMES, timeout=15).values()))
    except (reshuffle.Timeout, reshuffle.Unreachable):
        if not (
            lines := [
                line
                for name in NAMES
                for line in (job.root / f"{name}.log").read_text().splitlines()
                if "but its --disk is" in line
            ]
        ):
            raise
        return True, f"with a quarter more than 2 / R slices and the spare, {lines[-1]}"
    return False, f"epoch 0 had {count} samples, on disks of {disk} bytes"


main(trial)
