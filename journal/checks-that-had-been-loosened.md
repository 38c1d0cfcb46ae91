# Checks that had been loosened

A review named four checks that had been made to fit the system. A search for more went through every change of a number in a test or a judge,
every deletion from [promises.md](../docs/promises.md), and this journal. Each check was first put back, and seen to fail on the code as it stood.

## What a master's crash sends twice

The simulation first allowed 96 KiB a crash. When one seed in 40,000 went over, the bound rose to 142 kB; with three relays it became 285 kB; and the
jobs had one sender only, though a check from outside had seen the cost grow with the senders.

The cause was one thing each time. A worker told the new master its needs at once, while the relays still held the old stream: a window for every pair of sender and relay. All of that
then arrived, and was sent again. With 96 KiB, one to three senders and slow syncs, on the jobs in which only masters crash (seeds from 0):

| option | seeds that fail |
|---|---|
| as it was | 385 of 1,000 |
| senders and relays share one window, of 0.1 s of the link | 35 of 1,000 |
| workers wait, for 500 ms at most, until each relay has no stream left | 52 of 1,000: so many windows take longer than that to drain |
| **both** | **0 of 4,000** |

Two options were not built. If senders withdrew their bursts on meeting a new master, what crossed between a worker's report and the withdrawal would still
go twice. And a probe that merely queues behind the present bursts is too early, since a sender goes on with the old stream until it finds the new master.
So a relay answers a probe when *no* burst of the stream is waiting. A worker that reconnects in mid-stream gets no answer, and reports 500 ms late.

On real processes the new drill `new_master_of_many_senders` holds six senders to the limit for one, 1.10 passes for the first epoch. It took 1.28 before.

## The jump test that killed the sender first

`test_the_link_rests_once_a_trainer_asks_for_a_jump` starts its sender only after the request, so the sender has nothing in hand. A later test covered the relay's queue once the
link has *turned*, and the journal took the matter for closed. But between the first trainer's request and the majority's, the master only stopped handing out segments, and
a sender holds 24 MiB of them. With the sender alive, 12 workers and 16 MB, a jump cost 1.28 and 1.66 passes from the request, in two runs, where 1.05 is promised.

Now the master takes the segments back, as it does from a sender in trouble, and the sender withdraws their bursts. If the request was a mistake, the chunks that were
partly sent go again in full. `test_the_first_request_for_a_jump_stops_a_sender_in_the_middle_of_its_work` runs at 20 and 100 Mbit/s; the old test stays beside it.

## Short reads in the checker

A read could end early by a `SliceExpired` that was "in order", and that was too easily so. It was enough that *one* rank had asked for the next epoch, or that the worker was missing from
*any* later epoch of the run, however much later. Now every rank must have asked, or all members of a later epoch without that worker, before the read ended.
Two doctored records show each. The system needed no change.

## A wipe during a join, on a tight disk

Two workers and one that joins share a file system of 1.07 corpora. One of the two is wiped, and its trainers need its half of the released epoch again, while the others already
hold their thirds of the next: 1.17 corpora. A worker gave back side information, but never a coming slice, so the job waited for an operator. For a while this was a known limit, with a test that made the room.
The strict test is back, as `test_a_wipe_during_a_join_needs_room_for_one_epoch_only`. A second has the other old worker still reading, which takes 1.33 corpora. Before the fix both timed out after 120 s; now each takes under 10 s.

| option | verdict |
|---|---|
| a worker on a full disk drops its coming slice after a while | It cannot tell a starved neighbour from a slow trainer elsewhere, and would drop and fetch its slice for ever. |
| the master withdraws the goal while a member cannot store its released slice | One full disk on one machine would cost every other machine its next slice. |
| an order of its own tells workers that somebody is starved | A worker could obey it late, after the master had counted its slice and released the epoch. |
| **the goal says so** | Chosen. Reports name their goal, so none from before counts, and a new master's first goal replaces it. |

Only the last was built. A worker is *starved* for 3 s after it finds its disk full while trainers want a sample that it lacks. The master then sets the same goal anew with `yields_room`, and never releases such a goal.
Under it a worker's floor, below which it gives nothing back, is what its trainers read and no longer its coming slice. The rest is [the giving back that there was](sharing-a-full-disk.md): only where less than 1 MiB is free, and a step at a time.
So it needs no names for file systems, and a worker with room loses nothing.

It costs a flag in two messages, and the stream begins again twice, reduced to what is still needed. The 3 s keep that from happening for each sample that a trainer asks for, and can delay the next release by as much.
A worker on another machine whose own disk is full gives back a step or two in vain. The simulation's workers share no disk, so it shows only that this does no harm.

## The rest

| what was relaxed | verdict |
|---|---|
| A jump is counted from the request, without what was fetched early for the skipped epoch. | Right: no job that prefetches can avoid that. |
| 1.05 passes only for samples of about 1.4 kB or more | The hash alone is 6.4% of a 500 B sample. A known limit. |
| The test of a 300 MB sample allows a sender its blocks for repair. | A fixed bound, which does not grow with the sample. The run without loss has no allowance. |
| The simulation lets a failing disk keep its old length. | A file that cannot be changed cannot be shrunk. A known limit. |
| A full index that was never cut; a jump test on a slowed link | Both had been restored already. |

## A second search, from `d5d292c` to `b705fb4`

Somebody who had written none of it read every line that those commits took from a test or a judge, and planted the bug that each check is there for.
Counts are seeds of the simulation that fail with the bug planted, all of one kind of job unless they are said to be mixed.

| what had changed | planted | as found | now | verdict |
|---|---|---|---|---|
| `49e3ccf`: an epoch's time was allowed twice after an early start | the slices take 110 s, and the next release 20 s more | 0 of 200, mixed | 17 | **Too loose.** Only the job with a pass of a minute needed it (1 of 450; none of 1,800 mixed). That job now gets one more pass, and the others nothing. |
| `797101b`: a discarded position may be left out of a listing | a discard takes its sample's key | 0 of 50 | 20 | **Too loose.** Now only in jobs where a worker or a disk can fail, or a trainer goes back. |
| only faultless jobs must keep what was not discarded | the wrong sample is discarded, and masters crash | 0 of 30 | 9 | **Too loose.** A master's crash is no excuse. |
| `8fe8ed0`: a validation sample may be asked for again until it is on the disk | each is fetched twice, and masters crash | 0 of 40 | 40 | **Too loose:** the run that it is compared with has the same bug. Faultless jobs did catch it. Now a second request must wait for the answer to the first. |
| `54c7633`: the test of many machines readmits evicted workers, and no longer counts memberships | eviction after 0.2 s, not 8 | passes | fails | **Too loose.** Now only the restarted worker may be evicted too, and only if its restart took 8 s. |
| the long early start lost its faulty fabric | a missed sample is left until the stream ends | never run there | 26 of 40 | **Too loose.** See below. |
| its corpus grew from 0.7 to 2.6 MB | | | | It hides nothing much. With 0.7 MB one seed in 1,800 fails, by 0.2 s of 15. |
| a read does not count as waiting while an earlier one on its machine does | as above | 29 of 40 | | Right: the stream serves a machine's first waiting read, by design. Counting all fails 5 of 450. |
| `66c036c`: a release no longer shows that slices are whole | the period ends with the first whole slice | 49 of 200, mixed | | As strict as before, and as many seeds start normally. |
| `5591a16`: a removal stays pending over a restored roster | eviction at half the time; silence counted with no majority | 43 and 18 of 100 | | Right. It excuses one removal, until the master answers, and never one that the roster calls an eviction. |
| `4bef9fd`, `c3180cf`: a removal counts without the additions that overlap it | doctored records, in `test_faults.py` | caught | | The first was too loose, and the second mended it. |
| `bbe9a47`, `bfb2335`: a change to peers is judged by the next epoch | | | | Likewise. The old assertion is back, on disks for which it is true, and the new one stays. |
| `0013d0c`: evictions are dated by the operator's clock | | | | Right. The shift is zero unless the master's time lies outside the call that asked for it. |
| `8eb30af`: the test of elastic torchrun | | | | Stricter: it follows every sample, and gains a machine too. Redoing an epoch without `elastic` has a test in `test_elastic.py`. |
| the tests of the torchrun recipe, and of the Hugging Face Trainer's resume | | | | Each assertion is in `test_run.py` or `test_epoch_loader.py`, which resumes from every checkpoint. |

### An early start on a bad fabric

With the fabric's faults put back, 31 of 150 jobs failed, since repairs make a stream up to several times as long and the limits were in seconds. So this job has its limit in bytes:
while a read waits, at most a quarter of the corpus may go by. Its times are five times the usual. It takes one seed in 40 under multicast.

That found a real fault (1 of 800). Between a new master's welcome and its first goal, a worker forgot that it was in an early start, and asked for all that it lacked in one fetch.
Other workers' reads waited behind that for 17 s. It now goes by the job's record, and 1,200 further seeds pass.

### A forger in an early start

For a while one case was excused from the limit in bytes: a worker that forges a third of all datagrams. It failed 16 of the first 1,000 jobs, after 16 to 41 s. The excuse is gone.

Most blocks are then spoilt, which shows only when they are hashed, so most samples are fetched. The useless stream still takes half of the link, and urgent fetches half of the rest. A read whose sample
is already in an ordinary fetch waits behind those of all workers, at a quarter of the link. On 100 such jobs, with the longest wait of each:

| option | over the limit | longest wait: median, worst | all jobs' time |
|---|---|---|---|
| as it was | 30 | 16 s, 61 s | 8.0 h |
| two fetches at once, or one, unless the window calls for more | 27, 27 | | |
| two at once, always | 8 | | |
| **a worker ignores datagrams for 256 blocks once over a quarter are spoilt** | **0** | **14 s, 30 s** | **8.5 h** |
| that, outside an early start too | 0 | 14 s, 30 s | 9.0 h |

Such a worker asks for each block as it is announced, as one that multicast does not reach, so its samples come in reading order. `status` names the cause.
The seconds are the fair measure: those blocks count as repairs, which the limit in bytes leaves out. So the worst wait is halved, and the usual one hardly changes, as the link still carries everything twice.
Sound blocks go twice too, which is why it is done only in an early start. A forger that spoils only coded or striped blocks, and never their headers, is not noticed. Of 1,000 jobs on all kinds of bad fabric none fails now.

Asking again, urgently, for a sample that is being fetched would send most samples twice to a trainer that is faster than the link, and was not built. Keeping a late chunk from returning to the same sender was built, mended one seed, broke another, and was dropped.

## A third search, from `b705fb4` to `8319948`

Again somebody who had written none of it read every line taken from a test or a judge. That covers the mends of the second search.

| what had changed | verdict |
|---|---|
| `c80e0ea`: discarded keys | Stricter. Jobs with random faults are judged as before, and the others lose two excuses. |
| `002e03a`: the time for an epoch | Stricter. It counts from the start again, and only a long pass adds to it. |
| `528891a`: a second fetch of a validation sample | Stricter: it only adds a condition. |
| `d46d6ee`: evictions in the test of many machines | Stricter. Its 8 s include three epochs after the restart, so it still excuses a little more than a slow restart. |
| `32def5f`: the early start on a bad fabric | Older jobs keep their limit in seconds, and gain one in bytes. Five times the time goes only to the new job. **Its excuse for forgers was too loose;** see above. |
| `e739502`: a sample's owner | Stricter: every sample in a batch, and as many alone as before. |
| `d9db7d4`, `42bdc98`, `6f3b5d6`, `5b12a2f`, `ef9c3c2`, `cc5bbe0`, `3167a25`, `5fa4a59` and the later fixes | They add tests, and change only imports and helpers of the old ones. |
| `ec0681b`: a test's script ends its process group | Right, and no assertion changed. See below. |
| `a037845`: in an early exchange, the budget goes by the slice that is being passed on | Looser, and right. That is the budget from just before the release, so a disk's peak is no higher, and it ends with the exchange. |
| `930d912`: the checker's budget allows for validation parts | With no split its sums are as before. With one, a doctored record shows that an overrun is caught. |
| `fdb4f31`: an urgent fetch need not overtake the first that waits | `b8e5fe7` put the old test back, line for line. |
| `43361c6`: a short block must not hold a long one's memory | **It could no longer fail:** a block of 10 kB never comes from the pool. Now it has 20 kB. |
| `2187e36`, `ebbb3a9`, `663cd4c` | A stricter pattern, and code that only moved. |

The abort behind `ec0681b` is PyTorch's. A script that never imports this package, calls `all_gather_object` under Gloo and then raises, aborted in 2 of 20 processes once Gloo's threads had idle priority
(none of 120 without that, and none of 20 with `destroy_process_group`). The stack shows `ProcessGroupGloo::runLoop` freeing a tensor, asking for the GIL while the interpreter exits, and being ended by `pthread_exit`.
Our extension has one thread, which closes files and never calls Python. It starts only once a sample is read, and that test reads none.

## A fourth search, from `b7fafaee`

Somebody who had written none of them read each change to a judge, to the simulated operator or to a fault test, and one older rule of the check of promises.

| what had changed | verdict |
|---|---|
| `a81be74c`: `partition` lets a late worker leave out what was dropped meanwhile | **Too loose.** One late worker excused the sample in every slice of that release, and a doctored record with the hole at an early worker passed. Since `c5e2a912` the late workers must have that many holes. |
| `76130c0b`: waits in an early start count only in the streamed epoch | Right. The next epoch is whole at its release. |
| `fe59a932`: proposals that a master refuses; records through an upgrade | Stricter, and as strict. An older slack remains: at a fork after an upgrade, any loss from before the upgrade counts as an excuse. |
| `b17192e3`: a copy that is put back after a wipe | Right, by the first limit as it is worded. |
| `b17192e3`: the operator empties a folder of another run | **Too loose.** One old disk sufficed, with every ledger intact. Since `051d3f7e` it takes the first limit. |
| `2f9a2382`: dropped samples are sought in XORs too | Stricter, **but it excused the rest of an epoch, where the product did keep them.** `c542d91c` mended the product and took the excuse out. |
| `dec1da1f`: a record with no release ends the slice in hand | **Too loose,** as it held with no fork too. `f290a042` asks for one. |
| `051d3f7e`, `c5651daf`, `8a725926`, `8d846534`, `4781403c` | Right. Each new excuse, and each new act of the operator, needs the first limit or a fork that was itself excused. |
| `27e1ab80`, `223b8963`, `b7c65eca` | Right. The operator obeys two more lines of `status`, each only if the disks bear it out. |
| the test disk refuses `io_setup`, where it had trapped | Safe, as no write can go that way. But the fault run never takes the asynchronous read. |
| `9fcd6d21`: the fault run removes a member under etcd, or uses force, if `status` asks | Looser, as is the promise. A master that asks still fails unless faults have struck enough folders since the last release. Damage and a deleted data file count as such, though they may leave the record whole. |
| `502b5804`: a handover may lack a place whose copy has a flipped byte | Slightly looser: it would also excuse a flip that was found in an earlier turn. With `8a83d979` undone and no spare records, 17 of 20 jobs with damage fail. With it only undone, its seed 200140060668 passes under the old judge too, so **that seed no longer guards the fix.** |
| `89f0528c`: the operator sees emptied folders on the disks | Right. It takes a ledger without the run, and most members emptied by faults. |

**Planted bugs.** The judges of dropped samples had none, and now have three. A worker that hands a slice over without asking a master passed 400 ordinary jobs with changes. It fails 2 of 400 that also fork, from seed 413,000,000,000.

After `dec1da1f` the simulation caught 68 of 69. "Keep a release from before a launch" passed 1,000 jobs with launches and 1,500 with forks: it skipped a line whose work the next assignment repeats. Now it really keeps the release, and at `df4e7368` all 69 were caught.
At `49ef6402` they were again, once the read before a sync had also been planted where the listing now asks.
The thinnest catch is the pacing of a repeated sample, 1 seed of 440. The fault run was not repeated with them.
To save 68 builds, all were compiled into one program, each behind a test of an environment variable.
