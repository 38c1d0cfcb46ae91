# When a file's times stand for its bytes

**The problem.** A tester corrected the labels in a JSONL file, rebuilt its SquashFS image with `-all-time 0`, and started a new job. It trained on the old rows from the staged copy. Size, modification time and change time were all the same, and `reshuffle index` believed them too.

**Options.** None was timed; they differ in what they miss.

| rule | why not |
|---|---|
| distrust a time of 0 | `SOURCE_DATE_EPOCH` gives any time |
| distrust equal, whole-second times on a read-only mount | Lustre in a container looks so, and would be read again at each start. An image under a writable overlay does not |
| put the mount's id into the version | ids are used again, and machines could no longer share a manifest |
| hash a part of each file | a guess, and a read for each file |

**The choice.** A change time counts if it has a fraction of a second, which a clock gives and a builder does not. Known image formats never count. Whole seconds count only on four file systems that are known to note each write. A file system that is missing from that list costs time, and no wrong answer; `RESHUFFLE_TRUST_FILE_TIMES=1` gives the time back. The rest is the path that web servers without versions already took.

**Not run** on Lustre, BeeGFS, s3fs or Mountpoint: their names in the table of mounts are unchecked.

**FUSE.** A program that reports fixed times with a fraction answers exactly as a sound one does, and up to 0.5.0 was believed. Now only listed programs are, so a corpus on gcsfuse or sshfs is read at each start unless the variable is set. The listed ones were not run either; a unit test in `file_times.rs` has the rule.
