"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

`structured` is the published scheme. It costs over half with many workers and short slices, and nearly a pass
in every 1024th epoch. The job is only warned. The control has `ring`.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    job = "--workers 8 --samples 1600 --sample-size 20KB --first-epoch 1022 --epochs 4"
    return at_most_half(f"{job} --scheme {'ring' if CONTROL else 'structured'}")


main(case)
