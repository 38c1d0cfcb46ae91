# A slow disk among peers

**The problem.** One worker's disk is so slow that writing a slice takes a whole epoch, E. That alone would cost next to nothing, since it overlaps training. But the job lost 1.5 E or more in every epoch:
the disk also serves its last slice, and reads the coming one back.

**The read-back stays.** When a worker says that it is ready, no hash may be older than 5 s and one read of the slice. A slice that took longer than that to write must be read again. To stop that clock during writes would
lengthen the time in which damage goes unseen, so it would weaken the promise. An operator who accepts that has `--trust-hashes-for`.

**Serving.** Since [refills](refill-from-peers.md), what callers take away from a slow owner comes from the owners of the epoch before, and not from a sender. That spares the link, but no time in this measure. A caller judges
an owner at once only if its bytes trickle in, as through a slow port. A slow disk sends whole answers seldom, and is judged after 8 s, which is most of these short epochs.

**Tried: a bypass,** in `9b7baa4f`. After 0.5 s behind the others, a caller hung up, asked the earlier owners, and went back to the slow one only for what those lacked. Seconds lost in successive epochs of 10 s, with slices of 16 MB, on a shared machine:

| | 8 workers | 16 workers |
|---|---|---|
| 0.4.0 | 12.6, 15.2, 18.4 | |
| with refills | 14.9, 15.9, 14.8 | 15.1, 6.3 |
| and the bypass | 5.6, 15.1 | 7.0, 19.8 |

Those are too few epochs to show a gain, and why some epochs gain nothing was not found. The bypass also fired in 2 of 500 simulated jobs with readers, which had no fault, and threw away answers that were on their way. So it was taken out.

The next step is to count the slow disk's bytes by purpose. It may be better for the owner to say that its disk is behind, before it is asked for anything.
