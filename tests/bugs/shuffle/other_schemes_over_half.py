"""Promise 5, in full: "With no failures and spare storage at least twice the slice size, broadcast bytes per
epoch stay at or below half".

At a spare of 2, `structured` is over half in every epoch from about 64 workers with short slices, and costs
nearly a pass in epoch 1024 in any job (crates/plan/src/structured/layout.rs:10). `lookahead` is over half
with small rows. Neither is ever warned of.

Cause: only `ring` is checked (crates/forecast/src/caveat.rs:78). The control runs the same jobs under `ring`.
"""

from _rig import CONTROL, all_of, half_or_warned, main

JOBS = {
    "structured, 64 workers": "--workers 64 --samples 1920 --sample-size 8KB --epochs 4",
    "structured, late": "--workers 8 --samples 1600 --sample-size 20KB --first-epoch 1022 --epochs 4",
    "lookahead, small rows": "--workers 4 --samples 8000 --sample-size 60 --epochs 4",
}


def case(root):
    def scheme(name):
        return "ring" if CONTROL else name.split(",")[0]

    return all_of({name: half_or_warned(f"{flags} --scheme {scheme(name)}") for name, flags in JOBS.items()})


main(case)
