# A relay of the job before inflated the figures

Found by a tester of the core. Case: `leftover_relay_inflates_the_figures`.

**How it showed.** A job's relay was left running, and the next job had its master's address. That one's first epochs showed twice the link bytes that had crossed.

**Cause.** A relay's counts are its heartbeat, so it sent them before it knew whose master it had reached.

**Fix.** Until it is welcomed, its heartbeat has empty counts.

**Cost.** None.

**Test.** `a_relay_tells_its_counts_to_no_master_that_has_yet_to_welcome_it` in `crates/node/src/relay/tests.rs`.
