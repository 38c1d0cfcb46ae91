"""README.md and docs/promises.md, promise 5: an epoch costs at most half of uncoded delivery, or the job
warns.

Under `reshuffle run --spare 4 --own-spare 2` (as with `--disk`, or workers started by hand) an epoch costs
0.6, and neither the terminal nor any log says so.

Cause: the master works its warnings out with no disk limit (crates/cli/src/commands/master.rs:108), and only
`plan` and `up` pass one. The control has `--spare 2`.
"""

from _rig import CONTROL, HALF_WARNING, main, run, worst


def case(root):
    flags = f"--transport relay --spare {2 if CONTROL else 4} --own-spare 2"
    epochs, printed, logged = run(root, machines=16, samples=3200, size=10_000, epochs=10, flags=flags)
    (cost, epoch), is_warned = worst(epochs), HALF_WARNING in printed + logged
    return (
        cost <= 0.5 or is_warned,
        f"epoch {epoch} cost {cost} of uncoded, with {'a' if is_warned else 'no'} warning anywhere",
    )


main(case)
