"""README.md: "Very small or very large samples gain little ... `plan` and the job warn you";
docs/randomness.md promises a warning of short slices.

`reshuffle run` prints none of the warnings that `up` prints: epochs cost over half, samples return to their
workers too often, and the terminals of all machines say nothing.

Cause: only the master works them out (crates/cli/src/commands/master.rs:108), into its log file, and
crates/cli/src/launch never shows them. The control is a job that needs no warning.
"""

from _rig import CONTROL, HALF_WARNING, main, run, worst

SHORT_WARNING = "more often than chance"


def case(root):
    samples, size = (1600, 4000) if CONTROL else (36, 20)
    epochs, printed, logged = run(
        root, machines=6, samples=samples, size=size, epochs=5, flags="--transport relay"
    )
    hidden = [
        warning for warning in (HALF_WARNING, SHORT_WARNING) if warning in logged and warning not in printed
    ]
    cost, _ = worst(epochs)
    return not hidden and (
        cost <= 0.5 or HALF_WARNING in printed
    ), f"an epoch cost {cost} of uncoded; warnings only in a log file: {hidden}"


main(case)
