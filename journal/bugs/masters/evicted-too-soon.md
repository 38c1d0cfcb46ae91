# A restarted worker was evicted too soon

Found in the review of 0.1.0.

**How it showed.** In the simulation a worker was evicted after 1.56 s of silence, where `--evict-after` was 1.97 s.

**Cause.** A process that waits for its predecessor's link to be given up resets the count of silence, but the next count went back to when the predecessor was heard.
So a stall of the master, of up to a second, was charged to a worker that had spoken at its end.

**Fix.** The count runs from when it was last reset.

**Cost.** None.

**Test.** `a_restarted_worker_is_not_charged_for_a_stall_at_whose_end_it_was_heard` in `crates/node/tests/quorums.rs`. It was seed 1175332764 of 0.1.0's simulation.
