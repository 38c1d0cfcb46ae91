"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

A sample that is larger than the spare leaves its owner no room for the next, nor for side information of
its size. If such samples are most of the bytes, no scheme is sure to halve them: whatever a worker cannot
hold beforehand must cross the link whole. The control has the default budget, which is larger for such sizes.
"""

import os

from _rig import CONTROL, at_most_half, main


def case(root):
    (root / "corpus").mkdir()
    for number in range(120):
        (root / "corpus" / str(number)).write_bytes(os.urandom(400_000 if number < 4 else 100))
    disk = "" if CONTROL else "--disk 420kB"
    return at_most_half(f"--corpus {root}/corpus --workers 12 --epochs 12 {disk}")


main(case)
