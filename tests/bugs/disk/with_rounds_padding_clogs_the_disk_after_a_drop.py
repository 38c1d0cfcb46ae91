"""With `--rounds` and `tail="pad"`, the samples that pad the holes of a drop are never discarded, and clog
the disk.

Promise: with rounds "a disk needs 2 / R slices and the spare", and "training code does not change"
(docs/grid.md). "The dataset discards each sample once it has been read" (docs/idle-time.md).

Seen: 8,000 samples in 32 rounds with no spare. An epoch takes about a second. After a tenth of the samples
are dropped, each epoch takes about 30 s: once the padding has filled the disk the stream stands still, and
the rest comes by fetches of a few samples.

Cause: `EqualShare.read_once` (python/reshuffle/torch/_by_steps.py) leaves a sample that fills a hole out
of the discards, even after its second read. `Rounds::follow` (crates/worker/src/trainers/rounds.rs) keeps
it pinned to the epoch's end, and `make_room_for` lets go of the last positions first, so never of these.
It strikes once the holes are over about 1 / R of a slice plus the spare.

Control: the same job and drop with `tail="uneven"`.
"""

from _holes import epochs_around_a_drop
from _job import CONTROL, main


def case(root):
    before_s, after_s, _ = epochs_around_a_drop(
        root, "uneven" if CONTROL else "pad", "--rounds", 32, "--spare", 0
    )
    return (
        after_s < 5 + 3 * before_s,
        f"an epoch took {before_s:.1f} s before the drop and {after_s:.1f} s after it",
    )


main(case)
