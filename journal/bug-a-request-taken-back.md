# A request taken back, and a look that passed for one

Cases: `masters/taken_back_while_cut_off`, `masters/taken_back_after_the_vote`, `disk/second_reader_cancels_the_wait`, `trainers/look_at_the_slice_hangs_the_barrier`.

**How it showed.** A trainer asked for the next epoch, was restarted, and got the current one again. If the master had not heard of that in time, it released the next, and the
trainer's reads raised `SliceExpired`. And when a notebook opened the current epoch while a trainer waited for the next, the trainer's request was forgotten, and the job hung.

**Cause.** A worker took the slice away at every release, whatever its trainers had last said. And it kept one word for each rank, so any later request wiped an earlier one.

**Fix.** Both are in the worker; the vote is as it was.

- *A slice ends only when all local ranks have asked for another.* If a release comes before that, the worker records it and votes as ever, but goes on serving the slice
  that its trainers have (`InHand` in `epoch.rs`). Its record names that slice, so this outlasts a restart. Once they ask for the released epoch, they get it.
- Meanwhile the worker asks for the old epoch on their behalf. Trainers elsewhere may have gone back just after the release, and they need every member to ask.
  If that epoch is released again, the slice keeps its lease.
- *A request counts for as long as its trainer is connected* (`trainers/barrier.rs`). Only once it has hung up can a later word of the same rank take it back.
  A look at a slice that all ranks have given up waits, and raises `SliceExpired` at the release.

The first form of this had two faults. A restarted worker took the release in its record for one that trainers might still have. So on an old disk it served the slice before the one that
they had just been given. The fault run saw that now and then; with its trainers slowed down, 12 `roll_back` faults gave 10 stale reads. Now only a slice that the record names as *gone back to* outlasts a release
after a restart, and a hand-over waits until the record says so, or no longer does. 24 such faults then gave none. We also tried to have a process expire its own earlier slices.
That helped no other process, and hid the worker from every test of expiry. And an old request that was still connected
could take the slice from a later one of the same rank; it no longer counts once that has been released.

A notebook that asked for *another* epoch, as one rank of one, still ended the slice of a machine's eight ranks. The worker now notes how many ranks each trainer that got the slice said that there are.
If only a process with another number gives the slice up, a read of it waits for that process to hang up, and then cancels its request. And once the trainers' later request is released, that process no longer counts.

We weighed two other ways. To hand the slice back only once a quorum has heard would make an ordinary restart of trainers need the master. To make reads wait until the epoch is
released again hangs them if the other trainers have gone on.

**Cost.** Only where the race is lost. The disk does not keep the released slice for later, so up to a slice is fetched again; if all trainers went back, up to two passes.
The worker's record may name a second release, so a request that is taken back waits for one save of it.

**What is left.** A worker that loses its disk while it serves such a slice knows nothing of it, and reads then raise `SliceExpired`. So does one that restarts twice, before the trainers go back and
again before it hears of the release. An old disk from just after they went back looks exactly like a restart at that moment, so it serves that slice again. Between the calls of a trainer that
polls, a look with the same rank cannot be told from a restart, and costs what that does. A look that names another epoch is a request like any other if it gives the same number of ranks as a process that got the slice,
or if the worker has restarted since: nothing then tells it from a trainer.
Nor can a restarted trainer be told from a look until the worker has seen its old connection close. If the release comes first, its request raises `SliceExpired`, and may be made again.
The simulation found that with a stalled local link. Its judge allows that answer only to a request that has waited beside another wish of the same rank.

**Tests.** `test_barrier.py`: `test_a_release_takes_no_slice_from_a_trainer_that_has_gone_back_to_it` and the five after it, and the two named `…_from_other_ranks`. `worker/tests.rs`: `a_look_that_waits_through_a_release_does_not_send_the_trainer_back`.
The simulation's judge now fails any run in which a slice that was handed over expires before all ranks have asked for another.
