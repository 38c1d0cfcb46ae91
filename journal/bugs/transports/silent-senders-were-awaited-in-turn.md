# Silent senders were awaited in turn

**Found by** the checks before 0.5.0, and at its full size by a tester of the limits.

**How it showed.** With 19 of 64 senders silent, every worker waited 94 s. With 8 of 32 and `--spare 0`, no epoch came within 150 s. `status` said that a plain tar was "still being staged".

**Cause.** A sender's 10 s for a holder began only as a read needed that holder. The files of a lost one then went to another that was silent too, and a fetch that was repeated elsewhere began the same waits at another sender.
Workers did the same with senders that only the master could reach, at 4.5 s each.

**Fix.** [All waits begin at the loss](../../waits-that-run-side-by-side.md). The line of `status` is now only for files that are staged.

**Tests.** Those of `corpus/src/sharing/peers.rs`, `master/tests/holders.rs`, `sim/tests/silent_nodes.rs`, and `test_several_silent_senders_cost_a_refill_only_one_wait`.

**Cost.** One more order, and a greeting from each sender to any that the master misses for a second.
