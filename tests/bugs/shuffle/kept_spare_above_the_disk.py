"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

A job that has begun with `--spare 4` cannot change it. On disks with a spare of 2 it is only warned, and
costs 0.6, though the same slices could be sent to their next five owners for 0.2. The control has 2.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    job = "--workers 16 --samples 3200 --sample-size 10000 --disk 6MB --epochs 10"
    return at_most_half(f"{job} --spare {2 if CONTROL else 4} --keep-spare")


main(case)
