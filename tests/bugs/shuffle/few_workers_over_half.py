"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

Among a few workers, a ring with a heavy sample now and then has too few receivers to pay for its padding. No
disk short of the corpus cures that, and by default so much would break the promise of the budget. The job is
only warned. The control has disks that hold the corpus.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    job = "--workers 4 --samples 152 --sigma 1.3 --seed 3 --first-epoch 152 --sample-size 200000 --epochs 12"
    return at_most_half(f"{job} --disk 1GB" if CONTROL else job)


main(case)
