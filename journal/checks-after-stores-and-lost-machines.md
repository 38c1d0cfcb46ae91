# The checks after stores, lost machines, lanes and views

Testers who had written none of the code tried each part on real processes, on an overloaded machine. This page has what they ran, and what is left.

## Churn

Real elastic torchrun in network namespaces, at `8729e2d8`: 2.69 job-hours, 168 epochs, all three transports, with and without readers and etcd. The faults were 62 deaths, 28 SIGTERMs, 28 losses of the leading master, 22 cuts,
21 partitions, 11 lost senders, 8 pauses and 6 lost heads. Each sample was committed once an epoch, with the right bytes.

From torch's new group to the first commit, the median was 0.6 s and the 90th percentile 1.7 s, over 141 resumes. But 15 groups stood for over 10 s, and not all were traced. These causes were:

| cause | now |
|---|---|
| The leading master was lost before the first release. | Fixed. |
| A displaced machine woke, and its torchrun joined the next group. | Its command is killed at once, which narrows the race. |
| A cut of about a minute healed, and that machine's torchrun was still stuck. | 40 to 56 s. [Since fixed](a-torchrun-that-was-away.md), as is the row above. |

The commonest cause of a relaunch was another: a replacement takes over a sender, but not a master, so the third loss of a master's machine ends a launch with three.

A second tester broke the first version of `MachineLost` twice. It ended launches that 0.4.0 had kept: one with no restart left, and one of a fixed size. Both wait again.

## Stores

The first tester, on SeaweedFS, saw no wrong byte, but judged automatic senders unfit to be the default. Staged shares took the worker's room, small homes cost up to 4.5 passes, each new sender of a relaunch read the whole store,
and one slow machine held up the launch. **All our own tests had equal machines.** After [the fixes](automatic-senders.md), a second tester found that a sender which withdrew kept mirrors that a drop then missed.
That was fixed, and they judged it fit. Two costs are among the known issues: one very large file, and a relaunch with other ranks.

Seen once, and not followed up: a source of tars that is added to a running job costs about a request for each sample.

## The worker's disk

Twenty-one jobs under power cuts, failed writes, changed budgets and drops, on ext4, XFS, btrfs, tmpfs and ramfs, showed no loss, wrong byte, excess over the budget or leftover of a dropped sample. Stores of 0.4.0 opened whole.
Both checkers of promises were clean in 10 jobs at `6a8b7eb9`. Real memory pressure was not tried.

## The last fixes

Both checkers of promises were clean in 11 jobs at `5f4f87d0`. A second run of churn, at `5bcc27d9`, had 79 faults in 59 epochs, and again each sample was committed once an epoch. Three stalls took over 10 s: 85 s after a displaced machine
had joined the group, 39 s with most machines cut off, and 10 s after a partition had healed.

## A sweep

At `5f4f87d0`, 500 new seeds of each kind ran from the offset 240000000. Two failed.

- **15240000301 showed a loosened quorum.** An eviction on the trainers' word was left open as two voters were wiped. The ballot that repeated it passed by a late quorum after 3.6 s of silence, and not after `--evict-after`. No record was lost.
  The first rule had asked for the wait only in the ballot that *proposes* an early eviction. Now no ballot counts a member as excused while its eviction is uncommitted, which is simpler, and is how the judge states it. [It left one way open](a-late-quorum-under-the-next-master.md).
- **16240000286** told a machine to leave though four of seven disks were dead. Two of those workers had their slices, and had not noticed. That is [since fixed](a-broken-machine-leaves.md#two-seeds-that-a-later-sweep-found).

## Threads and views

No batch, state or resume differed with threads. Two ways let a blocked key through, and both are closed: a byte-order mark inside joined lists, and an empty `RESHUFFLE_VIEW`.
The fix found a third, in Parquet files that were joined with `cat`.

## A GPU

None could be started, in two tries. `tests/nccl_check.py` and `benchmarks/gpu.py` have still not run on one, and pinned memory has met only a stand-in.
