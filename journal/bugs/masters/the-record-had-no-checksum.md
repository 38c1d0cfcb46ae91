# A flipped bit in the record was believed

Found in the review of 0.1.0.

**How it showed.** One bit of a name in `job.json` changed, and a released epoch got other slices.

**Cause.** The record had no checksum.

**Fix.** Version 3 has one over all that is decided, and a record that fails it is set aside and restored from the workers. Figures and events are left out, being only shown.

In etcd the release is stored apart from the rest, and has a checksum of its own (`a_release_that_etcd_has_damaged_counts_as_lost`).

**Cost.** A new version. A record of 0.1.0 is read unchecked, once.

**Test.** `no_flipped_bit_changes_what_the_record_decides` in `crates/shell/src/ledger/file.rs`.

**Cases.** `masters/flipped_bit_in_the_record`.
