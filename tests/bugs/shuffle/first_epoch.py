"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

The first costs a whole pass. No scheme can help that: disks start empty, so every byte of the corpus must
cross the link once, and uncoded delivery sends no more. The control leaves the first epoch out.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    return at_most_half("--workers 8 --samples 800 --sample-size 4000 --epochs 3", skips=int(CONTROL))


main(case)
