# One message stalled the master

Found in the review of 0.1.0.

**How it showed.** With the monitor's key, one checkpoint of 9 MB kept the master's loop busy for many seconds before it was refused. No epoch was released meanwhile.

**Cause.** The check of roles decodes a message to learn its kind, and decoding a checkpoint built and sorted the whole membership for each of its 1,000 stages.

**Fix.** A message that is longer than its caller's role can need is refused before it is decoded: 16 KiB for a monitor. A worker may send a long checkpoint, so
that is now checked in one pass, by the names that each stage changes.

**Cost.** None.

**Tests.** `a_long_message_of_a_role_that_has_none_is_refused_without_being_decoded` in `crates/cli/tests/security/roles.rs`, and
`checking_a_text_takes_time_by_its_length_and_not_by_members_times_stages` in `crates/plan/tests/rest.rs`.

**Cases.** `security/monitor_stalls_master`.
