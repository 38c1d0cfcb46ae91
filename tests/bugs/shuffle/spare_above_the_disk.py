"""Promise 5, in full: "With no failures and spare storage at least twice the slice size, broadcast bytes per
epoch stay at or below half".

Every disk holds its slice and two more, but `--spare 4` makes an epoch cost 0.6. The job is only warned,
though the same slices could be sent to their next five owners for 0.2, as `lookahead` does. Correct is at
most half, or a refusal. The control has `--spare 2`.

Cause: the layout follows `--spare` alone (crates/plan/src/ring/lanes.rs:58), and each copy that does not fit
costs a plain send to one worker.
"""

from _rig import CONTROL, bench, main, worst


def case(root):
    epochs, _ = bench(
        f"--workers 16 --samples 3200 --sample-size 10000 --disk 6MB --spare {2 if CONTROL else 4} "
        "--epochs 10"
    )
    cost, epoch = worst(epochs)
    return cost <= 0.5, f"on disks of 3 slices, epoch {epoch} cost {cost} of uncoded"


main(case)
