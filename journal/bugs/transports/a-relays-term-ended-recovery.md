# A relay's term ended recovery for good

Found by a tester of security. Case: `a_relays_key_ends_recovery_for_good`.

**How it showed.** After one hello with a term near 2^63, no replacement master could resume the job.

**Cause.** Only workers' terms were bounded. The master took the relay's, and its successor found the record implausible.

**Fix.** Senders and relays are held to the same bound. Our first version still welcomed such a node, in a term that it must refuse, and a leader never caught up with it.
Seed 7390800110 of the simulation found that. The master now hangs up, and comes one step nearer at each hello.

**Test.** `no_term_that_a_relay_or_sender_names_keeps_a_new_master_from_resuming` and the one before it in `crates/master/tests/forgeries.rs`.
