"""docs/promises.md, promise 5: where "`--disk` [is] too small, `plan` and `up` say so".

A validation split of a third of the corpus takes its part of a `--disk`, and epochs then cost over half.
`plan` warns, and `up` and `bench` do not.

Cause: they pass the whole `--disk` to the warning (crates/cli/src/cluster/mod.rs:101), where `plan` first
takes the validation part off (crates/cli/src/commands/plan/mod.rs:228). The control leaves the split out.
"""

import os

from _rig import CONTROL, half_or_warned, main


def case(root):
    for split, samples in [("train", 3200), ("val", 1600)]:
        (root / "corpus" / split).mkdir(parents=True)
        for number in range(samples):
            (root / "corpus" / split / str(number)).write_bytes(os.urandom(10_000))
    held_out = "--exclude val" if CONTROL else "--validation val"
    return half_or_warned(f"--corpus {root}/corpus {held_out} --workers 16 --disk 5MB --epochs 10")


main(case)
