# A sweep after the new evictions

## The model

86b5540b had lowered the bounds of the deep search. All five former bounds were run again, with today's 25 cases: no fork in 275 million states.
The late quorum under etcd changed after that, so `make model` now has those bounds again, with one more fault in the third. On the final rules it found no fork in 130 cases and 355 million states, in 89 minutes of CPU.

Three later rules lie outside the model, and change no quorum. [A repeated launch](bugs/masters/a-launch-was-repeated-without-a-ledger.md) and [a guest's record](bugs/masters/a-ballot-overtook-a-guests-record.md) only hold ballots back.
[A worker that gives up a founding](bugs/masters/a-worker-kept-to-an-unfinished-founding.md) needs two runs, and the model has one. That rule rests on its argument and on the simulation.

## The simulation

97,000 new seeds ran with the judges unchanged: up to 5,000 in each of 20 ranges, from 800,000 into each. The first 37,000 ran at 003e8653, and the rest at b41f43c4. **20 failed.**

| seeds | what happened | cause | fix |
|---|---|---|---|
| 7390800110 | an order in an old term | The product: [our bound on a sender's term](bugs/transports/a-relays-term-ended-recovery.md). | b41f43c4 |
| 18, such as 302140800342 and 500140800721 | an eviction leaves a disk that cannot hold a slice | The judge wanted room for a whole slice, but a job with rounds [must evict](bugs/masters/eviction-misjudged-the-disks.md) without that. | It wants room for one round of each of a worker's readers. |
| 13890800640 | no release | Past the fault model's first limit, an old disk took the job's name away. `status` asked for `init`, and the simulated operator gave none while a ledger had the name. | It gives `init` to the master that asks. |

The judge's bar is now lower for jobs with rounds or with weights under 1. It is higher where readers divide unevenly, or weights are over 1. Somebody who did not write the last two fixes has read them.
All 20 seeds pass now. The whole sweep was not repeated.

## With the judges made strict

| judge | was | is |
|---|---|---|
| eviction | an estimate like the master's | Each disk must hold the true bytes of its heaviest round of the next epoch, and its validation part. With no rounds and no weight under 1, it must also hold an even share of what was not dropped, as at first. |
| the operator's `init` | repeated to a master that asks | as at first |
| bytes of a job with rounds | two more rounds for each standstill | no such allowance |
| a handover | might lack a place whose copy had a flipped byte | may lack none |
| forks after an upgrade | any earlier loss excused one, and a folder that had not voted since was not checked | A converted record goes by its original's number, so both rules hold as without an upgrade. |

One table is wider: the judge of quorums has learnt [the new late quorum under etcd](waits-that-keep-a-record-safe.md#the-wait-that-ended). No fork is excused for it.

| seed | in the product | fix |
|---|---|---|
| 500177000226 | [An eviction left a disk too small](bugs/masters/eviction-misjudged-the-disks.md#three-more-mistakes-in-that-sum). | See there. |
| 13890800640 | `init` had to be repeated when a forced record with no name came back. | A ledger that has the run under its name stands for it. |
| 13428007081 | `status` said to bring back a worker that it was turning away. It named only members, and this one's removal had been cut short. | It names every voter. |

Each also has a test with no random choice.

### Two reports that had been put down to the judge

Seed 5890200502 began an epoch without a sample. A worker that takes its cache back has two goes in one turn: the first handed the slice over, and the second took a damaged sample's place out of the list before the answer had left.
`a_slice_leaves_with_every_place_though_damage_was_found_while_the_cache_was_lent` reproduces that. The turn now ends at the handover. Seed 300140202270 came from the excuse itself, which is gone.
Neither reached a trainer on real processes: two jobs, one with rounds, read 2,223 epochs whole and right under 4,500 flipped bytes and 46 kills. That run had the fix.

The fix that seed 200140060668 no longer guarded now has `a_full_list_is_handed_over_only_with_every_place`.

### The sweeps

Each is `reshuffle-sim sweep --from $((M * 1000000 + OFFSET)) --seeds N`, for these `M:N`:

    0:3000 250:3000 500:2000 1000:3000 1500:2000 2000:3000 2750:2000 3000:200 4000:2500 5000:3000 6000:300 7000:2000
    8000:3000 9000:700 10000:7000 11000:7000 12000:300 13000:10000 13250:10000 14000:10000 100000:2000 200000:2000
    200250:1000 300000:2000 301000:1000 302000:1000 308000:2000 400000:2000 410000:2000 413000:3000 500000:2000
    502000:1000 510000:2000 513250:3000

| commit | `OFFSET` | of 100,000, these failed |
|---|---|---|
| e251a767 | 178000000 | 13428007081 |
| a3ba1a11 | 179000000 | 10179000111, 308179001642 |
| 4c822374 | 181000000 | 13181005147, 413181000330, 500181000425 |

### What those showed

| seed | cause |
|---|---|
| 10179000111 | [A worker kept to a founding that was cut short](bugs/masters/a-worker-kept-to-an-unfinished-founding.md). |
| 308179001642 | [A removed worker kept a slice that its ranks had left](bugs/workers/a-removed-worker-kept-its-slice.md). |
| 413181000330 | [The drops of two sides made an impossible record](bugs/changes/united-drops-made-an-impossible-record.md). |
| 500181000425 | [Senders hung up on sound relays at a takeover](bugs/transports/senders-left-relays-at-a-takeover.md). |
| 13181005147 | The judge, which said that a worker with a sound disk had forgotten a record. |

In that last seed, `--force` split a job, which was then upgraded. A worker of one side took the other side's committed record, as it must when the sides meet.
0.2.0 ranks records by their releases, and that side had the only one. The judge ranked them by their ballots from before the upgrade, which are on no disk, and by which the worker had gone back.
Between two hellos with converted records it now holds a sound disk to the converted order, and so fails the opposite move, which it used to allow. Within one history the two orders agree. No fork gains an excuse.

### Further seeds

Most of the ranges were then swept at the offsets 190000000 and 191000000, while those fixes were made.

| seed | cause |
|---|---|
| 513440000873 | [A lease opened a slice with other samples](bugs/trainers/a-lease-outlived-its-history.md). |
| 302191000380 | [Reads that ran ahead held the next round back](bugs/transports/reads-held-the-next-round-back.md). |
| 14191008801 | [A launch was repeated without one ledger's promise](bugs/masters/a-launch-was-repeated-without-a-ledger.md). |
| 13440004745, 513441001702 | First versions of two of the fixes. |
| 13190007430 | A first version of the judge's new check, which also held a move from before the upgrade to the converted order. |
| 13441005515 | The simulated upgrade gave the records of two sides one number, so the judge took one for the other. Their counts now differ, as those of two runs already did. |

With all of those fixes, at dc055e9e, 4 of 100,000 failed at the offset 192000000.

| seeds | cause |
|---|---|
| 502192000248, 502192000326 | A file outgrew its budget, as in [seed 202001000149](bugs/transports/repeats-crossed-the-link-many-times.md). |
| 200192000279 | [After a wipe, a read waited behind other fetches](bugs/transports/a-read-waited-behind-other-fetches.md). |
| 13442009424 | The judge. `--force` during a partition split a job, as it may. The judge counted the master on the other side as heard, since that had said seconds before that it held another run. An excuse for that was written, and taken out again: the seed now takes another course, so nothing could check it. |

Other changes have since given that last seed another course, so its test shows nothing. It fails at dc055e9e.

### Two more sweeps

| commit | `OFFSET` | of 100,000, these failed |
|---|---|---|
| b306659e | 193000000 | none, with the ballot judge's wider excuse, which has since been taken out |
| 661afc66 | 195000000 | 413195002658, 513445001076, 13445008141 |

No judge was changed for these. Each has a test in `crates/sim/tests/seeds.rs`. None was tried on real processes.

**413195002658: a slice lacks a drop.** A partition leaves m1 with w0 and w2, and m0 with w1. The operator removes w0 and w2 at m0 with `--force`, though they run. m0 then commits a drop that had been waiting there.
w0's trainer asks for epoch 0 again. m1 calls the roll, has two of its three voters, and confirms its own record, which lacks the drop. Nothing of the forced side has reached those three.
This is [the split that `--force` can make](what-no-quorum-can-survive.md). The drop is still in the forced side's record, and the run stops before the sides meet. The judge of histories excuses such a fork, but the judge of changes excuses only forgetting.
No fix is possible. Take the same run without the operator: m1, w0 and w2 hold the same bytes and get the same messages, and as a majority they are promised to go on. The seed stays listed.

**513445001076: a worker serves an earlier release.** After w1's trainer was given serial 2, both ledgers are wiped, w2 is wiped, and w1's disk is put back to serial 1. That is past the fault model's first limit.
m0 goes on from w1's old record, and the trainer asks for its epoch 0. Then w0, which had been removed, brings a later record, and m1 commits serial 2 again. w1 answers the waiting request with the slice of serial 1, which it holds over.
The judge remembers the handover of serial 2 from before the disk went back. w1 cannot. [See below](#three-judges-that-changed).

**13445008141: a term is claimed without a quorum.** [That was the product's, and is fixed](bugs/masters/a-late-founding-hid-a-forced-record.md).

### The last sweeps

| code | `OFFSET` | of 100,000, these failed |
|---|---|---|
| with the fix of 13445008141 | 196000000 | 13196008529 |
| with [repeats counted once](bugs/masters/a-repeated-source-blocked-an-eviction.md), and the judges of forgetting and of handovers changed | 197000000 | 13197001588, 2947000732, 200197000654, 308197001645 |

So no 100,000 new seeds have yet passed. With the fix of 13197001588, 15,000 more from eleven ranges did, at the offset 198000000.

**13197001588** was the product's, and [is fixed](bugs/masters/a-ballot-overtook-a-guests-record.md).

**2947000732** [has since been closed](bugs/masters/a-standby-voted-over-a-record-that-it-knew.md#a-founding-that-lost-a-race). Three blank masters race to begin a launch with one worker. m1's founding stays uncommitted in its own ledger, and m0's run gets to serial 8. The worker is then wiped, and stays with m1, which has `init`.
m1 takes the other two for foreign, says so, and also offers `keep --force`. The simulated operator gives that, and the real run is lost.
We let a ledger's report make an unfinished founding give way, as a worker's record does, also if the master made it itself: `gives_way_to` in `admits_run` and `is_ahead`.
That seed then passed, but 2 of 4,000 others never released an epoch again: 2947000423 and 13449001811. Both pass without the change, so it was undone. They were not traced.

**308197001645** [has since been traced and fixed](bugs/masters/a-step-to-the-start-of-epoch-0.md). In a job with eight rounds, the only member, w2, restarts with an older record than it had been told. A new master takes the early release of epoch 0 for unfinished, and sets its first round as the goal.
w2's trainer asks for epoch 1. For two minutes w2 sends no needs for that goal, and the master waits for its slice. It fails before these fixes too.

### Three judges that changed

**Handovers.** In 513445001076 and 13196008529, the record and the worker's disk had both gone back. A trainer asked for the last release, and the next came while its slice was being prepared.
No worker can do better. In a job that had never got further, it has the same disk and messages, and must serve that slice, since other workers' trainers may have theirs. That is [the first limit](what-no-quorum-can-survive.md).
The judge too allowed that answer until the next release came. Both seeds pass if it forgets a handover from before the disk was swapped. That is looser, so it was taken out again, and they stay a known issue.
The judge is now stricter in every run: a slice between two releases must have been asked for while it was the last.

**Evictions.** In 200197000654 the judge wanted 1,000 bytes of disk for a corpus of 900. It now counts a repeated sample once, which is looser.

**Forgetting.** One fault on a worker's disk excused all that it forgot for the rest of the run. The excuse now ends once a process with a sound disk has saved a record. That is only stricter, and failed none of 100,000 seeds.

With the judges as they now stand, 100,000 further seeds at the offset of 199 million all passed, at 8ad04688. An eviction's margin for repeated sources was widened after that.
