"""Promise 5, in full: "With no failures and spare storage at least twice the slice size, broadcast bytes per
epoch stay at or below half".

Rows of 32 bytes, as in tabular data, cost 0.58 of uncoded in every epoch. The job is only warned, though a
smaller label would keep the promise.

Cause: a ring of three carries three whole labels, each with a hash of 32 bytes (crates/wire/src/block.rs;
crates/plan/src/label.rs:13), although every receiver holds one of them already. The control has rows of 128
bytes.
"""

from _rig import CONTROL, bench, main, worst


def case(root):
    epochs, _ = bench(f"--workers 8 --samples 16000 --sample-size {128 if CONTROL else 32} --epochs 5")
    cost, epoch = worst(epochs)
    return cost <= 0.5, f"epoch {epoch} cost {cost} of uncoded"


main(case)
