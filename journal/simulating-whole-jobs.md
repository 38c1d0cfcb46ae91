# Simulating whole jobs

**The problem.** Master, sender, relay and worker had run only without faults. A fault run on real processes takes tens of
seconds, cannot cut power, and cannot be repeated exactly. The bugs that matter need two or three faults in one order.

**What was built.** `crates/sim` runs the four real state machines, with trainers and an operator that speak the real protocols,
on one thread and one clock. A seed fixes the job and its faults. `make sweep` runs 100,000 seeds, `make test` 600, and
`cargo run --profile sim -p reshuffle-sim -- replay SEED` prints every message of one. A seed replays exactly on the same
source; any change to what nodes send gives it another story, so a fixed bug gets no pinned seed.

## Choices

- **Tiny jobs, many of them.** Up to 120 samples and mostly up to 8 workers; a seed costs about 31 ms. A profile showed 30% of the
  time in permutations, while jobs could start at epoch 1,000, to which `structured` replays its layout. They now start at 30 or less.
- **A few kinds of fault a seed**, of 27, so that those few meet often. Durations are drawn by order of magnitude, from 20 ms to 10 s.
  Half of the faults strike after a number of messages instead of at a time, because the busy moments are short.
- **Partitions hold bytes back; they do not drop them**, as with TCP. That is what found bug 2: a dead process can go on talking.
- **The judge sees only boundaries**: messages, saves and disks. Looking inside the nodes would have been shorter, but would share
  their mistakes and break with every change. It checks a claim when it is made, not when harm follows: at each acknowledgement it
  recovers a copy of the disk with all unsynced writes lost. So acknowledging before the sync fails 587 of 600 seeds, with no need for
  a power cut in the right millisecond. It does take slices from the planner (a fresh one, checking that they share out the corpus); the
  fault run's checker is the one that knows no planner.
- **Damage is excused by the byte.** A byte flipped under a running worker may reach a trainer's own hash check. So the judge puts the
  flipped bytes right in its copy of the disk, and then asks all that it asks of any disk. Otherwise a worker that skips its hash or its
  sync would hide behind the fault. Only a byte that a shrink may have moved cannot be followed; it answers for one sample, once.
- **A node that exits fails the seed**, unless its disk is really broken or really too small.
- **An old master learns nothing from its lease** for up to 8 s after it wakes. Even so a node's own fence is never reached, because the
  master steps down on the node's hello. So one fault replays an old order on a live link.

## What it found

In the order found. The counts are failing seeds in the sweep that showed each.

| | seeds | bug | fix |
|---|---|---|---|
| 1 | 13 of 2,000 | One failed corpus read stopped the job for good: a sender with a problem got no work, and only work cleared the problem. | An idle sender drops its problem. |
| 2 | 1 of 2,000 | A restarted worker was refused as a duplicate, and exited, when its dead predecessor's heartbeats came late. | Asking for two heartbeats a second apart still failed 6 of 40,000. Now a roll call, which the dead cannot answer. |
| 3 | 1 of 2,000 | Between its welcome and its cap, a relay took "no cap yet" for "no cap" and gave senders a 16 MB window. A master crash then resent much of it. | No window before the cap is known. |
| 4 | 1 of 2,000 | With no fault, workers that were last to reach a new relay missed epoch 0's stream, and epoch 1 broke promise 5. | A new relay waits for all workers, not half. |
| 5 | several of 2,000 | A wiped worker with no spare guessed its old slice's size from below, and had no room for the last sample. Its trainer waited for ever. | The guess grows as sizes are learnt. |
| 6 | 1 of 3,000 | A shrink that a failing disk refused was not tried again, so the store stayed over its budget. | Tried every second. |
| 7 | 1 of 40,000 | A full disk's lower limit stayed for ever if the trouble ended between two polls. | Lifted whenever there is no trouble. |
| 8 | 3 of 40,000 | An ask on a connection that the trainer had given up, read late, replaced its newer ask. The barrier never opened. | The newest connection wins. |
| 9 | 1 of 60,000 | After bug 5's repair a change of goal used the old guess again, shed nothing, and overran the budget. | The size is counted anew. |
| 10 | 1 of 6,000, all with striped samples | A repair that itself lost frames was asked for again only after a full timeout: two minutes for one sample, on a slow link with 20% loss. | Ask again at once. A repair that is lost whole still waits. |
| 11 | 1 of 100,000 | A release revived the ask that bug 8's fix had set aside, and took a slice from its reader. | Only the newest connection's ask is revived. |
| 12 | 1 of 100,000 | A half-received striped sample counted as held, so a worker offered a new master to decode with it. That cost a plain send. | It is listed as lacking. |
| 13 | 1 of 100,000 | A worker whose store opened between a welcome and the first directive reported no store, and no reason. | It reports the store. |
| 14 | 1 of 50,000 | A worker heard that the stream was over just before a relay answered its hello. It probed nobody, and turned away the stream that was queued behind that answer. | It gives such a relay half a second. |

None gave a trainer wrong bytes or a wrong slice: the hashes and the worker's own count of its slice held throughout. Four were hangs.
Rare shapes hide their bugs: 10 showed only when the scenario was forced, for one sweep, to stripe a sample in every seed.

## Where the simulation was wrong

Most of the first failures were its own: local sockets left half open, connections to a dark machine that nobody retried, and a
deposed master writing to a record that had been replaced. Four later changes were to what the judge accepts:

- Serials may repeat once the record and every member's copy of it are lost. They can also repeat if those who know better are
  unreachable while a master with no record gathers reports. Leases name the epoch and members, so no wrong slice follows.
- The bytes that a master crash may send twice were bounded by a relay's window. That forgot what the link carries until the sender
  finds the new master (1 seed of 40,000). The bound rose from 98 to 142 kB, in a corpus of 1.2 MB, and the judge now also checks sample
  by sample that no worker asks a new master for what it holds.
- A flip cannot be pinned on a sample while writes are unsynced, or when it lands in a half-received striped sample. At first all of that
  process's samples were then excused, until it restarted. Excusing by the byte needs no such pinning, and replaced this.
- A file that a failing disk would not let shrink may keep its old length, until 2 s after the disk recovers.

The simulated disk also counted a flip as an unsynced write, so a crash could bring back one that a second flip had undone.

Not simulated: the shell (sockets, TLS, etcd), the real client, and memory. Bookkeeping bytes are not checked, since jobs this small
cannot reach that allowance.

## The sweep

`RAYON_NUM_THREADS=12 make sweep` at commit 6cd907e, on a busy 32-core AMD EPYC VM: **none of 100,000 seeds failed**, in 261 s. They held
965,268 faults and 806,532 epochs, in 236.5 simulated hours. The sweep before it, one fix earlier, found bug 11, so rarer bugs are likely to
remain: run fresh seeds with `ARGS='--from 100000'`. The 600 seeds of `make test`, with the test of replay, take 21 s on two cores.

Fresh seeds from 300,000, at 8b1d90b, found bugs 12 and 13. With those mended, none of the same 100,000 fails, nor of the next 50,000.

Two more came from later seeds. Seed 707905 showed [a window that grew with a queue](a-link-between-sites.md). Seed 1038916 was the judge's: a sample
had a byte flipped, then its record, and then moved, and the judge noted lost records only for samples that were still whole. The shrink had seen that record's damage, and
left it for the next read to find. Now the worker drops such a sample at once, which saves a failed decode.

## Planted bugs

`make planted-bugs ARGS='--fault-runs 3'` edits a scratch copy, one bug at a time. With no bug, nothing fails. Both the simulation and the
fault run catch all thirteen; [the table](checking-the-promises-from-outside.md#which-check-catches-which-planted-bug) says how. The two
hash bugs also switch off the client's check, which would otherwise hide them. The thinnest catch is the hash after decoding, 9 of 600
seeds: side information must be damaged between its write and its use.

At 49, [all were caught](checking-the-promises-from-outside.md#all-49-after-the-code-had-moved). With 57, the simulation missed one in 1,644 seeds: taking a slice from trainers that have gone back to it.
Its trainers drop a slice as soon as the next is released, and so never read the old one. The judge now watches the lease file itself, and catches that in about one seed of 1,000. The thinnest catch is going on while
another master is silent, one of 1,600. The fault run was not repeated.

At `0fd1b92` all 57 still applied, and the simulation caught each. Going on while another master is silent took 3,200 seeds, of the 4,000 that are allowed; no other took over 400 of a kind.
At `51a9e0c` the fault run caught each of its 14 with its first seed, in the parts that [the table](../docs/promises.md) names; its other parts were left out. With no bug, two whole fault runs passed, one of them with a standby.

One planted bug was no bug. Replacing every coded step by plain broadcasts kept promise 5 in all of 600 seeds, because a ring's sample is
still sent once for several owners. It was taken off the list.

## Two masters in a row

One seed in 40,000 (1,320,732 at 8ad4244) sent 330 KB twice, where 283 are allowed. Its second master greeted the workers before the relay had found it, listed no
relays, and died. The workers hung up on a relay that was still sending, and were deaf until the third master came. A master now says nothing of relays until it knows one.

## Relays that are slower to find a new master

With several relays the first list is short rather than empty, and workers hung up on the rest for some milliseconds. I took the cost for what was on its way. But that is
sent again in any case, since workers tell the new master their needs before it arrives. The cost is the *new* stream: senders use a relay as soon as it is
listed, and a worker that is in a sync dials it a quarter of a second later. With three relays and slow syncs, 4 seeds of 3,100 had a sample sent again.

| option | verdict |
|---|---|
| the master waits for the relays, or saves their list | It cannot tell a slow relay from a dead one, so every takeover with a dead one would wait. |
| workers and senders go on using a relay until it falls silent | The master has given its share of the cap to the others, and workers that have restarted do not hear it. |
| **workers go on listening for 10 s, and ask nothing of it** | Chosen: none of those seeds fails. Nothing waits for such a relay: it is not probed, and its fetches go through another at once. |

Senders still hang up at once. That makes the relay drop their queue, which keeps the cap, and a sender that is slow to dial again misses nothing.
A quarter of the jobs in which only masters crash now have three relays. Their bound allows a window for each; with one relay it is as it was.
The bound has since [gone back to 96 KiB](checks-that-had-been-loosened.md), for any number of senders and relays.

## Long sweeps, after early starts, launches and the validation split

Each feature had passed some thousands of seeds of its own. Sweeps of 8,000 to 30,000 seeds in each range, about 700,000 in all, found these. Most need two features at once.

| seed | what it showed | the fix |
|---|---|---|
| 29533 | **Two releases under one serial,** after etcd was wiped and two workers came back on old disks | [etcd vouches for nobody once it is seen to be behind](two-masters.md#when-etcd-loses-its-data-too) |
| 21772 | A torn copy was listed as sound. The trainer's hash would have caught it | [its record is erased first](a-worker-that-never-waits.md) |
| 2250019520 | Stuck: trainers went back and on again during planning, and their old slice stayed pinned. Only the change of state unpinned it, and the worker had missed one | it is given up anew after each plan |
| 2250001443, 1750009110 | Stuck: trainers validated first, and the part had no room | [two causes](a-validation-split.md), [one of them in the early start](an-early-start.md) |
| 87079 | A worker took over 2 s to keep to a budget that had fallen. Its new plan waited for the last blocks, and each of those for a sync to bring room | they take that room at once |
| 208903 | Stuck in silence: a slice that was released early exceeded a fixed `--disk`, and after a join only the next slice was held against that | the worker says so, as for any slice that is too large. The simulated operator then gives it more disk, if the slice really is |
| 94026 | An eviction counted on the disk of a member that had not come yet | it waits for that member |
| 1750027613 | A master that a later launch had replaced turned a worker away, and then evicted it as silent | such a worker is not silent |
| 2000005550, 1250007973, 2250004945, 2000017366 | A read in an early start waited for over a quarter of a pass | [four causes](an-early-start.md) |

A seed makes a poor regression test, since almost any change of timing gives it another history: 29533 passed for that reason too. So the fixes to elections, evictions and pins have tests of their own.

At `8319948`, none of the 100,000 seeds of `make sweep` failed, nor any of 25,000 under multicast, 25,000 under `peers` and 49,000 of the other kinds. But the fixes came from those ranges.
Of 67,000 seeds that had never run, one failed: 208903, mended since.

**Not fixed.** In about one seed of 30,000, a read in an early start still waits just over its limit of 15 s (107054, 119520 and 2000121252 at `4248cf0`). All have a link of 350 kbit/s, three senders and
2% loss. There one sample takes seconds, and a fetch that is lost whole takes them twice. Asking again urgently after 5 s was tried. With the limit at 10 s, so as to see more, it left 12 failures in about
1,450 such jobs where there had been 16. That is no clear gain for bytes sent twice, so it was dropped. No byte is wrong in these jobs, and the limit was not moved.
