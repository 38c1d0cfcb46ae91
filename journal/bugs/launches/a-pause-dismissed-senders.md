# A pause during indexing dismissed sound senders

Found by a tester of the fixes to automatic senders.

**How it showed.** A quarter of the machines were paused for 25 s early in indexing, and 12 of those 16 were dismissed as too slow.

**Cause.** The pause counted as time that the store took.

**Fix.** A machine leaves its own pauses out of the pace that it reports. With 16 machines none was then dismissed. The others still read the paused machines' shares meanwhile: 1.47 passes in that run.

**Test.** `a_pause_does_not_count_as_time_that_the_store_took` in `crates/launch/src/holder.rs`.
