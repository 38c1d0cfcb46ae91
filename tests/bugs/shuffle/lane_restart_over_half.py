"""docs/promises.md, promise 5: every later epoch "costs at most half of uncoded delivery", or else "`plan`
and `up` say so".

A job of small rows costs 0.40 an epoch, and 0.54 in the epoch in which a lane restarts and is sent plain. It
gets no warning.

Cause: the warning plans only the first epochs (crates/forecast/src/caveat.rs:176), though the restarts are
known beforehand (`first_restarts`; crates/plan/src/ring/lane.rs:117). The control runs the ten epochs before.
"""

from _rig import CONTROL, half_or_warned, main

main(
    lambda root: half_or_warned(
        f"--workers 8 --samples 16000 --sample-size 60 --first-epoch {16650 if CONTROL else 16660} --epochs 6"
    )
)
