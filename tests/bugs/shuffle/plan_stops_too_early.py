"""docs/planning.md: "Bytes are within about 2% of a real run's", and "`--disk` forecasts a job on disks of
that size".

On a disk below the layout, `plan` averages the cheap epochs that the first fill has paid for, and a real run
settles at about twice its figure.

Cause: it plans 12 epochs, or 4 from three million samples on, whatever the spare
(crates/forecast/src/run.rs:31). In such a large job `--spare 4` on disks of 4 slices is enough to show it.
Correct is within 15% of the real mean, or a warning. The control has a spare that fits.
"""

from _rig import CONTROL, bench, command, main


def case(root):
    job = f"--workers 32 --samples 6400 --sample-size 4000 --disk 8MB --spare {8 if CONTROL else 16}"
    forecast, errors = command(f"plan {job}")
    epochs, _ = bench(f"{job} --epochs 73")
    ratio = sum(epoch["link_bytes"] for epoch in epochs) / len(epochs) / forecast["link_bytes"]
    return (
        abs(ratio - 1) <= 0.15 or "--disk" in errors,
        f"over 72 epochs the real job sent {ratio:.2f} times what `plan` forecast",
    )


main(case)
