# Old silence evicted a worker early

Found by a tester of the masters. Case: `old_silence_evicts_a_worker_early`.

**How it showed.** A master that led a second time evicted a worker after 8 s of `--evict-after 30s`.

**Cause.** It kept the count from its first time, though the worker had since been with another master.

**Fix.** A master that takes another's record forgives all silence.

**Test.** `a_master_that_leads_again_forgets_the_silence_of_its_first_time` in `crates/master/tests/evictions.rs`.
