# Refill from peers

**The problem.** Under `peers`, a replacement's whole slice crossed the link, though its next owners had copied it long before. A job that shrank fetched the lost machine's samples too.
An exchange knew one owner for each sample, and served only the coming epoch.

**The design.** A *refill* sits between the fetcher and the senders. Whatever the fetcher would ask of a sender first goes to the sample's other owners: of this epoch, the next and the last, under
each membership that the epoch has had. So one path covers a replacement, a shrunk job, a dead, slow or lying owner, and damage.

- Holders are worked out by a task, and only for missing samples. A job with no fault pays nothing for that.
- A refill's hello names no exchange, so its receipts free nothing.
- The fetcher hands a sample over only once it has room. If refills waited for room in a peer's line, a coming sample could block one that trainers wait for, and only they can free the room.
- Each sample is refilled once in a plan. Otherwise a peer whose stripes fail their hash would be asked for ever.
- A trainer that starts early has everything from its first position on copied, in sixteen parts. What lies before that is copied only if it is read.

Two other designs were not built. A second exchange for the released slice would have served replacements alone. Asking every peer what it holds needs no layouts, but costs workers times samples.

**A wrong assumption.** The plan was to ask the last owners second, but they had nothing: a release freed the slice before it. With next owners alone, 1/n of a slice has no other copy, and nothing has one
in the first moments of an epoch. So workers now keep that slice, as the first thing to make way. It is kept only if nine tenths of it fit, since evicting it sample by sample would scatter the coming
slice over the holes. Long slices of short samples do without, as it would add half to every pass over the plan. That limit was reasoned, and not measured.

**Found by the simulation.** In 3 of 1,200 jobs that shrank just after a release, the disk was too short for all copies, and evicted some that were the only ones. Older copies whose owner has left now rank above the others, and all 1,200 pass.

It also showed a limit. A sample that the lost worker had for two epochs in a row has no other copy until its next owner has taken it. A loss in those moments costs up to 2/n of a slice, since the replacement and the next owner both fetch it. The judge allows for exactly those samples.

**Measured** in network namespaces on a shared machine, one run each. Epochs train for 10 s, and a pass takes 30. Trainers discard, and resume halfway.

| | slices from senders: before | after | epochs lost: before | after |
|---|---|---|---|---|
| 8 of 32 replaced 3 s after their death, early start | 5.9 | 0.8 | 0.37 | 0.05 |
| 1 of 8 replaced | | 0.03 | | |
| 8 shrink to 7 | | 0.04 | | |

A replacement that starts at once also waits 3 s for the master to give up the silent holder of its name, or 10 s with credentials. That is now nearly all of the loss.

**A cost that is still open.** With tiny samples the first batch comes later than before. In `benchmarks/replaced_machine.py --transport peers --slice-samples 500000` (4 workers, 200 bytes a sample, the first epoch, no cap), it came 2 to 3 s after the
slice was handed over, against 0.1 s in 0.4.0. A quarter of that slice has no other copy. The likely cause is that what senders supply for the first reads queues behind all that peers have sent, since blocks reach the disk in order. Three tries, on a busy machine:

- Fetching at once what no peer has, without waiting for the next list: no change. It was kept.
- Pausing the exchange during a refill: 5 s.
- That, and copying only as far ahead as reads go: about 1 s, but the tenth batch was no sooner.

The last two were dropped. A bound on the samples in flight, and not only on their bytes, has yet to be tried.
