# Made-up names filled memory and cut links

Found in the review of 0.1.0.

**How it showed.** With the worker's key, 40 hellos with names of 30 MB held 1.2 GB of a relay. And 8,300 visits with long addresses made the master's list of them longer than a message
may be, so that no worker could connect again.

**Cause.** Only the master checked names, and it listed the address of whoever called, for good.

**Fix.** A hello to a relay or a sender does not decode unless its name is valid. The master lists only members of the roster or of the last release, and only addresses of up to
100 bytes, so the largest job's list fits. Callers that are no members could also leave a checkpoint of 32 MB each; they now share equal ones, and are hung up on once 8 MB are kept.

**Cost.** A new member's address is listed one heartbeat after it is added.

**Tests.** `a_relay_or_a_sender_takes_no_worker_whose_name_is_none` in `crates/cli/tests/security/roles.rs`, and `crates/node/tests/hostile_reports.rs`.

**Cases.** `security/long_names_fill_memory`, `security/address_flood`.
