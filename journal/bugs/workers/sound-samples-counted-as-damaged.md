# Sound samples counted as damaged

Found in the review of 0.1.0. Case: `disk/sound_sample_counted_as_damaged`.

**How it showed.** Under `peers --spare 0`, `status` counted damaged samples on sound disks.

**Cause.** A sample of over 4 MiB comes in parts, and is first hashed on the disk. An owner that had been told to stop owing could send a part that it had just written over, and the receiver blamed its own disk.

**Fix.** A sample that fails its first hash is fetched again as before, but is not counted. It was never verified, so nothing says that the disk changed it.

**Cost.** Real damage in the moment between writing such a sample and hashing it is logged, and not counted.

**Tests.** `a_sample_that_comes_in_wrong_parts_is_fetched_again_and_not_held_against_the_disk`.
