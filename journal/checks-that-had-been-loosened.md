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
