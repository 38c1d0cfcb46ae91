"""docs/promises.md, promise 5: where "`--disk` [is] too small, `plan` and `up` say so".

With `--spare 20` on disks of 9 slices, eight epochs cost next to nothing and the next three over half. There
is no warning.

Cause: the warning plans 8 epochs, as "enough for a disk that is too small to show its full cost"
(crates/forecast/src/caveat.rs:44). But the first fill leaves a disk of d slices supplied for about d epochs.
The control has a spare that fits.
"""

from _rig import CONTROL, half_or_warned, main

main(
    lambda root: half_or_warned(
        f"--workers 32 --samples 6400 --sample-size 4000 --disk 7.2MB --spare {8 if CONTROL else 20} "
        "--epochs 14"
    )
)
