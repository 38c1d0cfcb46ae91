# A flipped bit on a control link stalled a job

**How it showed.** With no credentials, a proxy flipped a bit now and then in what the master sent to workers. After eight flips the job waited for good. Found by a tester of the core.

**Cause.** Frames have checksums and samples have hashes, but control messages have only TCP's, which is weak and which a proxy computes anew. Many a damaged message still parses, and is obeyed.
No wrong slice was seen, but nothing rules one out: the same messages name the epoch and the members.

**Still open.** With credentials, TLS shows the damage. With none, a CRC-32 at the end of every control message cured it: two runs with 200 flips went on.
That was taken out again, because checks from outside speak these messages themselves, and could no longer have judged the fixes for forged ones.
What is left to try is a checksum that a reader which does not know it passes over.

**Test.** `a_control_message_shows_any_flipped_bit` in `crates/wire/tests/versions.rs`, which fails.
