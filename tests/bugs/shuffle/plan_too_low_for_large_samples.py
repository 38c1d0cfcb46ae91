"""docs/planning.md: "Bytes are within about 2% of a real run's."

Where a disk holds a dozen samples of several blocks each, a real job with no fault sends 20 to 40% more than
`plan` says. It is only warned of that.

Cause: the forecast takes one group at a time (crates/forecast/src/disk.rs:132), but real stripes of several
groups interleave, and fetches take the one free place (journal/a-forecast-from-the-real-planner.md). Correct
is within 5%.
"""

from _rig import CONTROL, bench, command, main


def case(root):
    job = f"--workers 16 --samples 64 --sample-size {'300KB' if CONTROL else '3MB'}"
    forecast, _ = command(f"plan {job} --epochs 12")
    epochs = bench(f"{job} --epochs 13")[1:]
    ratio = sum(epoch["link_bytes"] for epoch in epochs) / len(epochs) / forecast["link_bytes"]
    return abs(ratio - 1) <= 0.05, f"the real job sent {ratio:.2f} times what `plan` forecast"


main(case)
