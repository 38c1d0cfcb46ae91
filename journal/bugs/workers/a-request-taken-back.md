# A request taken back, and a look that passed for one

Found in the review of 0.1.0. Cases: `masters/taken_back_while_cut_off`, `masters/taken_back_after_the_vote`, `disk/second_reader_cancels_the_wait`, `trainers/look_at_the_slice_hangs_the_barrier`.

**How it showed.** A trainer asked for the next epoch, was restarted, and got the current one again. If the master had not heard of that in time, it released the next, and the
trainer's reads raised `SliceExpired`. And when a notebook opened the current epoch while a trainer waited for the next, the trainer's request was forgotten, and the job hung.

**Cause.** A worker took the slice away at every release, whatever its trainers had last said. And it kept one word for each rank, so any later request wiped an earlier one.

**Fix.** Both are in the worker; the vote is as it was.

- *A slice ends only when all local ranks have asked for another.* If a release comes before that, the worker records it and votes as ever, but goes on serving the slice
  that its trainers have (`InHand` in `epoch.rs`). Once they ask for the released epoch, they get it.
- Meanwhile the worker asks for the old epoch on their behalf. Trainers elsewhere may have gone back just after the release, and they need every member to ask.
  If that epoch is released again, the slice keeps its lease.
- *A request counts for as long as its trainer is connected* (`trainers/barrier.rs`). Only once it has hung up can a later word of the same rank take it back.
  A look at a slice that all ranks have given up waits, and raises `SliceExpired` at the release.

The first form of this had two faults. A restarted worker took the release in its record for one that trainers might still have. So on an old disk it served the slice before the one that
they had just been given. The fault run saw that now and then; with its trainers slowed down, 12 `roll_back` faults gave 10 stale reads. We then had the record name a slice that trainers had *gone back to*.
24 such faults gave no stale read, but more was left: see below. We also tried to have a process expire its own earlier slices.
That helped no other process, and hid the worker from every test of expiry. And an old request that was still connected
could take the slice from a later one of the same rank; it no longer counts once that has been released.

A notebook that asked for *another* epoch, as one rank of one, still ended the slice of a machine's eight ranks. The worker now notes how many ranks each trainer that got the slice said that there are.
If only a process with another number gives the slice up, a read of it waits for that process to hang up, and then cancels its request. And once the trainers' later request is released, that process no longer counts.

We weighed two other ways. To hand the slice back only once a quorum has heard would make an ordinary restart of trainers need the master. To make reads wait until the epoch is
released again hangs them if the other trainers have gone on.

**Cost.** Only where the race is lost. The disk does not keep the released slice for later, so up to a slice is fetched again; if all trainers went back, up to two passes.

## After a restart, the trainers say

A worker that lost its disk knew nothing of such a slice, and reads raised `SliceExpired`. So did one that restarted both before the trainers went back and after. A rank that had moved on took the slice from
one that had not, if it was the first to reach a restarted worker. And an old disk brought back a slice that trainers had left. All had one cause: the disk stood in for what only the trainers know.

Now each process that was handed a slice notes which, and whether it has asked for another since (`client/src/holdings.rs`). When the worker's socket is made anew it says so, before any request, and from a thread,
since it may be busy while its loader processes read. The worker believes the latest release that any of them names (`trainers/holdings.rs`), and plans and fetches that slice like any other.
While it cannot tell, a read of an earlier slice waits, and so does a rank that has left its slice while another is unheard.
A read also waits if its trainer has a later release than the master knows of, as when a wiped worker first meets a master that has been superseded.

The record no longer names a slice, and no hand-over waits for that. It keeps one number, the oldest release that trainers may still have. An old copy of that is only less exact, and never wrong. It spares most
restarts the wait, and keeps a notebook that once looked at a slice from bringing it back. The trainers' word also tells a restarted worker how many ranks have the slice.

The first form of this had five faults.
- It kept only the word with the highest serial, so a notebook left from another job, or from an earlier run of this one, silenced the trainers. Each word is now kept, and counts only if it fits this job's history.
- Such a notebook's read waited for a master that was as far on. It now expires once the worker hands out a slice.
- A rank left from earlier trainers, which had asked for another epoch, kept a new trainer with one rank waiting for good.
- A process that dropped its `Slice` fell silent, while its loader processes still read. It now speaks for as long as it lives.
- A rank that had restarted too could come before another's word, and take the slice from it. If no word has come, it now waits until all ranks ask, or for the worker's first second.
  A rank that was paused for longer than that got `SliceExpired`, as the worker could not tell it from none. To wait with no limit hung a rank that looks at the epoch before the others do.
  So a process that is handed a slice now marks its rank, by an abstract socket (`client/src/mark.rs`), and the worker waits on for a rank that is marked and has said nothing.
  All ranks asking ends the wait as before, so a mark that is stale or planted holds up only a rank that looks alone. A worker that has another network namespace or path than its trainers sees no marks, and waits its one second.
  `after_a_wipe_a_new_rank_takes_no_slice_from_one_that_is_paused` and `test_after_a_wipe_a_new_rank_waits_for_one_that_is_paused` show it.

**Cost.** One thread and one socket in a process that has been handed a slice, and ten `stat` calls a second.

**A look between a trainer's polls** cannot be told from a restart, so it gets the slice, which may have to be fetched again. That is all: the next poll renews the request, and the look then expires.
A look that names another epoch is a request like any other if it gives the same number of ranks as a process that got the slice.
Nor can a restarted trainer be told from a look until the worker has seen its old connection close. If the release comes first, its request raises `SliceExpired`, and may be made again.
The simulation found that with a stalled local link. Its judge allows that answer only to a request that has waited beside another wish of the same rank, for a released slice that all ranks had given up.

**Tests.** `test_barrier.py`: `test_a_release_takes_no_slice_from_a_trainer_that_has_gone_back_to_it` and those after it, up to `…_from_other_ranks`. `worker/tests.rs`: `a_look_that_waits_through_a_release_does_not_send_the_trainer_back`, and those after it, up to `after_a_wipe_a_new_rank_gives_the_others_a_moment_to_speak`.
The simulation's judge now fails any run in which a slice that was handed over expires before all ranks have asked for another, or a new process serves an earlier slice that no trainer has claimed.

## A take-back that was forgotten

Seed 2140044190. A rank asked for epoch 2 and was killed. Its successor asked for epoch 1, and was killed too. The worker saw the first connection close last, and went on asking for epoch 2.
No slice was wrong, but that epoch could be released against the rank's last word, and its third process would have had to go back. A paused worker does the same on real sockets, as it reads all messages before any hang-up.

**Cause.** While the old connection was open, the new request passed for a look, and was kept only in its own connection. So the outcome hung on the order of two hang-ups.

**Fix.** The barrier keeps such a request, one for each rank, and applies it when the old connection closes, unless a later request or the release has come. That also covers trainers that restart with another number of ranks.
To make it the rank's last word at once was shorter. But a look that was the last word would be renewed as a request once its slice had gone, and send the trainers back.

**Tests.** `a_request_is_taken_back_in_whichever_order_the_worker_sees_its_trainers_hang_up` and the next, and `test_a_paused_worker_hears_that_a_request_was_taken_back_by_a_trainer_that_has_gone_too`.
