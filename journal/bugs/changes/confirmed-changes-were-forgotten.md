# Confirmed changes of the corpus were forgotten

**Found by** testers of changes, of stores and of upgrades.

**How it showed.** A drop that had exited with 0 was undone by a requeue: after one 403 for a change file, a gap or a flipped bit in those files,
a link to the manifest, a standby that had read them only as it started, or a spare machine whose record outranked the job's.

**Cause.** Any failure to find changes read as "there are none". The files were merged only as a job began anew, and a change was confirmed
even where new machines had no way to find it.

**Fix.** One reader refuses a gap or a wrong checksum, and waits out a doubtful denial. A master adds what the files and any holder's record have,
whenever it begins to lead or a worker joins, and refuses two rival additions. The command keeps an addition's manifest before the ballot,
and confirms only what new machines can find, unless it has `--on-disks-only`.

**Tests.** `tests/test_confirmed_changes.py` and `tests/test_kept_changes.py`.
