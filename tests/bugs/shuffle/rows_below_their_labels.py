"""Promise 5, in full: with no failures and a spare of two slices, an epoch costs at most half of uncoded.

A ring makes twelve deliveries for two rows, a hash of 32 bytes and about 50 bytes of ids, keys and framing,
so rows of 16 bytes cost 0.62. Under multicast a datagram and its announcements come on top, and rows of 60
bytes cost 0.56. The job is only warned. Several rings in one block would help. The control has 32 bytes.
"""

from _rig import CONTROL, at_most_half, main


def case(root):
    return at_most_half(f"--workers 8 --samples 16000 --sample-size {32 if CONTROL else 16} --epochs 4")


main(case)
