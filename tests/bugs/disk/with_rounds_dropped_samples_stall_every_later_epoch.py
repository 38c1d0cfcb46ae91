"""With `--rounds` and `tail="drop"`, a `corpus drop` makes every later epoch stand still again and again.

Promise: with rounds "training code does not change" (docs/grid.md). With `batch_size` and `"drop"`, a
dropped sample leaves a hole, and "the reader's last sample fills it" (docs/readers.md). No document says
that the two do not go together.

Seen: 8,000 samples in 8 rounds. An epoch takes under a second. After a tenth of the samples are dropped,
each epoch takes about 35 s, nearly all of it in pauses of 1.5 s in which the link is idle too. The pauses
grow in number with the drop.

Cause: the dataset fills a hole from the end of the slice, which is in the last round. `Rounds::admit`
(crates/worker/src/trainers/rounds.rs) makes that read wait until the stream has filled the disk and then
stood still for 1.5 s. It fetches ahead towards the end, while fillers are taken backwards from it, so the
next step's filler waits again.

Control: the same job and drop with `tail="uneven"`.
"""

from _holes import epochs_around_a_drop
from _job import CONTROL, main


def case(root):
    before_s, after_s, pauses = epochs_around_a_drop(
        root, "uneven" if CONTROL else "drop", "--rounds", 8, "--spare", 0.25
    )
    return (
        pauses < 8,
        f"an epoch took {before_s:.1f} s before the drop and {after_s:.1f} s after it, with {pauses} pauses of 1.5 s or more",
    )


main(case)
