# After a wipe, a read waited behind other fetches

**Found by** the simulation, in seed 200192000279.

**How it showed.** A wiped worker fetched its released slice again. The first read waited 7.7 s, while samples of the next epoch came.

**Cause.** A worker hurried the fetch that a read waits for only while an early start was filling.

**Fix.** It does so in any epoch.

**Test.** `after_a_wipe_an_early_read_does_not_wait_behind_other_fetches`. Its seed later took another course, and three searches found no other. The rule was unchanged, but needs a wipe, a long pass and a read of a whole slice together.
So the test is now a script, `crates/sim/src/long_waits.rs`, in which three workers are wiped at once.

**What the script also showed.** Its first version ran until the slices were read, and failed 47 s after the wipe: a read had waited 15.2 s. Beside the next epoch's stream, hurried fetches get a ninth of the link, here 5.4 s a sample for each worker.
The stream had brought positions 7 to 10, and the fetch sent them again before position 11. That was [fixed later](a-fetch-sent-what-had-come.md).
The test of the fix covers the first 30 s.

**Cost.** One short message for each such fetch, which other fetches then wait behind.
