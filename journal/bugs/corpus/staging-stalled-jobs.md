# Staging stalled jobs

Found in the review of 0.1.0.

**How it showed.** A job that waited for a changed file deleted a newer job's copies every second. A copy with a bad sector was never made again. An
update of zstd would have left a job unable to stage again.

**Cause.** Every retry cleared the folder of copies that were not its own, and went by a copy's size to see whether it was there. Manifests hash the
compressed bytes, and nothing held the encoder still.

**Fix.** Other copies are deleted only after staging has succeeded, or for want of room, and a copy that is not the wanted one is never put in place.
A copy that cannot be read is replaced. zstd's release is pinned, and a test holds it to its output; that test replaces the case, which patched the
program.

**Cost.** Old copies stay on the disk a little longer. A newer zstd can be taken only beside this one.

**Tests.** `a_job_on_an_earlier_corpus_leaves_the_copies_of_the_present_one_alone` and `a_copy_that_cannot_be_read_is_made_again` in crates/corpus/tests/corpus/staging.rs;
`the_encoder_gives_the_same_bytes_as_ever` in crates/compression.

**Cases.** `corpus/old_job_deletes_staging`, `corpus/unreadable_staged_copy`, `corpus/zstd_update_strands_job`.
