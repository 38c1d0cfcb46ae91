# After a wipe, a read waited behind other fetches

**Found by** the simulation, in seed 200192000279.

**How it showed.** A wiped worker fetched its released slice again. The first read waited 7.7 s, while samples of the next epoch came.

**Cause.** A worker hurried the fetch that a read waits for only while an early start was filling.

**Fix.** It does so in any epoch.

**Test.** `after_a_wipe_an_early_read_does_not_wait_behind_other_fetches`.

**Cost.** One short message for each such fetch, which other fetches then wait behind.
