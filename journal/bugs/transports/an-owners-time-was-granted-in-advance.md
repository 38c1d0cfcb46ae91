# An owner's time was granted in advance

Found by a tester of the worker's data path, as two bugs.

**How it showed.** An owner that was paused while it sent samples of 4 MB was awaited for 24 s, and not 8. And under `--peer-rate 4Mbit`, healthy owners of a few such samples were called gone, and senders sent up to 0.6 MB of 36 again in each epoch.

**The cause.** A caller allowed an owner the time that its own open requests would take at the least rate. That was too much if nothing came, and too little if the owner's cap was paying for another caller's block.

**The fix.** The allowance is gone, but for 200 ms a request. Bytes pay the lag off as they arrive, and earn nothing for later. An owner whose cap keeps a request waiting says so twice a second, which clears the lag too.
As with `Busy`, that word counts only for as long as the owner's whole slice may take, so one that says nothing else is still given up.

Whether an owner keeps others from their turn still goes by the time since its last whole answer. Otherwise four owners at their caps would hold all of a caller's turns.

**What it cost.** An owner of short samples that stands still is given up after 8.4 s, where requests of 1 MB had given it 12.

**Tests.** `an_owner_is_given_up_8_s_after_its_last_bytes_however_long_its_samples_are`, `an_owner_whose_cap_is_taken_by_another_callers_block_is_waited_for` and `an_owner_that_only_says_that_it_is_at_its_cap_is_given_up`
in `crates/worker/src/receive/peers/tests.rs`; `tests/test_slow_peers.py`.
