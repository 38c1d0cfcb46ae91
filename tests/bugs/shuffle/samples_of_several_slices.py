"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

A sample of several slices leaves its owner no room for the next, nor for side information of its size. No
scheme is sure to halve such samples: what a worker can neither hold beforehand nor decode must cross the link
whole. The job is only warned. The control has the default budget, which is larger for such sizes.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    job = "--workers 16 --samples 256 --sigma 2 --sample-size 20000 --epochs 13"
    return at_most_half(job if CONTROL else f"{job} --disk 1500kB")


main(case)
