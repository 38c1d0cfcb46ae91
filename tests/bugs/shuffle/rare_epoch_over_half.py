"""docs/promises.md, promise 5: every later epoch "costs at most half of uncoded delivery", or else "`plan`
and `up` say so".

Two small jobs of uneven samples, with the default scheme, spare and disks, each have an epoch over half and
get no warning.

Cause: the warning extrapolates from 96 epochs (crates/forecast/src/caveat.rs:45,185), and the costs have a
heavy tail. With three workers the budget shrinks with a light slice
(crates/plan/src/disk_plan/budget.rs:53,69), so huge samples are dropped and sent again.
"""

from _rig import CONTROL, all_of, half_or_warned, main

JOBS = {
    "3 workers": "--workers 3 --samples 144 --sigma {} --seed 9 --first-epoch 240",
    "4 workers": "--workers 4 --samples 152 --sigma {} --seed 3 --first-epoch 152",
}
SIGMAS = [0, 0] if CONTROL else [1.9, 1.3]


def case(root):
    flags = "--sample-size 200000 --epochs 12"
    return all_of(
        {
            name: half_or_warned(f"{job.format(sigma)} {flags}")
            for (name, job), sigma in zip(JOBS.items(), SIGMAS, strict=False)
        }
    )


main(case)
