# Batches by step

A job without readers that resumed on other machines shared 0 of 80 global batches with the first. With readers the planner's steps know no membership.
This is how trainers get at them, and how the judges learnt of readers.

## A step is a checkpoint

`from_step` could have been a third field of a portion, in every message and stored record. It is a second form of the checkpoint's text instead: one number.
So the ballot, the barrier and the disk's policy treat it as the rest of an epoch, and no stored format changed. A worker refuses the form that its job does not have.

## Steps are not listed

A step for each sample would take 4 bytes a sample in every loader process. A slice is a table of steps by readers with a few holes, so the header lists only the holes,
and any lookup is a binary search among them. The first version then built each rank's positions with NumPy, about ten arrays as long as the slice in each process
(commit 33b07650). Arithmetic on the holes replaced that.

## Holes under a plain DataLoader

A batch sampler can leave a batch short. A DataLoader with a `batch_size` cannot, and all ranks must still take equally many steps. These were reasoned out, not measured:

| for a hole | verdict |
|---|---|
| pass over it | that rank is a sample ahead from then on, so batches follow the machines and no one step describes a checkpoint. Kept for `"uneven"`, which promises each sample once |
| leave it out in `__getitems__` | fails for a batch of one and for wrappers that read singly, breaks fixed shapes, and makes `consumed=` mean two things |
| drop the steps that have one | up to V - 1 steps of V samples |
| repeat the reader's next sample | chosen for `"pad"` |
| move the reader's last sample into it | chosen for `"drop"`. The epoch loses as many steps as any reader has holes |

Both chosen ways use only the reader's own samples, so they are the same on any machines. The price of the last is an epoch whose length varies.
A fixed length would have to allow for the worst epoch, which is a hole in every row of a band. Weights and additions make lengths vary anyway.
Lightning and the Trainer ask for a length once, and would have skipped a validation or an epoch's last step, so our modules tell them at each epoch.

## A stream's fingerprints

An elastic resume knew used samples by a hash of their keys. A repeated source has a key twice in an epoch, even twice in a step. With readers the fingerprint is
the step and the reader, which also needs no key, and so waits for no round.

A stream first counted positions in the slice. A dropped sample leaves the slice of an epoch that is resumed, so every later position would have meant another sample.
It now counts cells, holes too. A plain loader under `"uneven"` cannot, so its state names the number of holes, and is refused if that has changed.

## The judges

A seed plus 100 billion is that job with readers, and with enough rows for stored XORs. Twice that adds weighted sources, thrice rounds, and four times drops and additions. So every kind of fault meets them,
and no earlier seed changed. One new fault restarts a worker with XORs that have wrong bytes and right hashes. The first sweeps found:

| seed | cause |
|---|---|
| 102000000315 | senders cut an early start's segments with the holes counted, and workers without. Samples that were still to come were fetched |
| 202000000039 | under `peers` a repeated sample goes to several workers, but was paced and counted once, so senders exceeded the cap |
| 200000000133 | recovery let a stale record, whose erasure a failed sync had lost, keep the bytes of another sample's latest copy. Any scheme could meet this |
| 400000000030 | a worker said that it was ready before it had overwritten dropped samples, so the release that promises them gone could come first |

The judge was wrong about one thing. It counted a repeated sample once towards the budget, and failed a third of the mixtures. A slice, as a unit of disk, counts each use.

In seed 300500000048 and one in 70 like it, a worker with rounds kept its long file after a launch had lowered its budget. To unpin what did not fit mended nothing by itself, since each plan
took what was pinned for the outgoing slice, and raised the budget to that. With rounds the pins now have no say in the budget, and those that will be read last make way.

With a validation split, about one job in 200 hung, for three reasons. The part was not on top of a budget of rounds. Trainers that wait for it discard nothing, and their pins did not make way.
And its fetches stood in line behind those of the coming round, which waited for room (seeds 301390000108 and 300250000191).
