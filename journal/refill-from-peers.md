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
Both waits stay. Under `run` the head has itself waited 3 s before it gives a name away, so the first is over by then. The second holds back only the next release, for at most 7 s more, and torchrun takes 16 s or longer to admit the machine.
To lift it would take the head's word, and the head needs only the workers' key, against whose holders [the wait protects](bugs/security/stolen-name.md).

**A cost with tiny samples.** The first batch came later than before. In `benchmarks/replaced_machine.py --transport peers --slice-samples 500000` (4 workers, 200 bytes a sample, the first epoch, no cap), it came 2 to 3 s after the
slice was handed over, against 0.1 s in 0.4.0. A quarter of that slice has no other copy. The guess was that what senders supply for the first reads queues behind all that peers have sent, since blocks reach the disk in order. Three tries, on a busy machine:

- Fetching at once what no peer has, without waiting for the next list: no change. It was kept.
- Pausing the exchange during a refill: 5 s.
- That, and copying only as far ahead as reads go: about 1 s, but the tenth batch was no sooner.

The last two were dropped, and the guess was wrong. A trace of the waiting read showed short queues, but only one or two turns of the worker's loop a second, and a read needs about ten.
The list of all missing samples was made anew at nearly every turn: each refill that ended, and each further part of the slice that was pinned, put it out of date. A pass took 0.3 to 0.5 s of CPU, and on a busy machine outlasted the pause that was meant to bound its share.

These are seconds from the handover to the first batch. The machine was shared, with a load of 100 to 400, so only the large steps mean much.

| change, each on top of the last | seconds |
|---|---|
| 0.4.0 | 0.1 to 0.3, once 1.1 |
| before | 5.7 to 11.5 |
| A refill's leftovers join the queue, and a refill takes only one task's worth ahead | 5.0 to 5.5, with 3.2 s of the loop's CPU |
| Samples that are pinned in bulk join the queue too | 1.2 to 4.3, with 1.5 s of CPU |
| Tasks, and pins beside a waiting read, of 2,048 samples | 0.6 to 2.4 |

**That was still slower than 0.4.0,** until [the missing slice got its rows](runs-of-short-samples.md#a-replaced-machine). The tenth batch came 0.7 to 2.3 s after the handover, against 0.4 to 0.9, and the handover itself 0.5 to 2.6 s later, which was not looked into. A sample that its holder lacks takes a task, a peer and then a sender, where it took one fetch.
To fetch the first thousand samples from a sender would hide that from the first batch and not from the tenth, so it was not built. Most of the loop's remaining time is lookups in the plan's `RecordMap`.

A restart with the folder kept is as fast as in 0.4.0: a worker had its first batch after 0.9 to 1.1 s against 1.0 to 1.2, and a whole job after 1.8 to 2.2 s against 1.8 to 2.0.
