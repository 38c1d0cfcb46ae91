# On btrfs, dropped samples of staged copies stayed on the device

**Found by** a tester who checked a record of requests against the promises.

**How it showed.** Five epochs after a drop, all 20 dropped samples were still on the device, though in no file.

**Cause.** Only workers turned copy on write off, so the zeros for a staged copy went into new blocks.

**Fix.** Staged copies, mirrors and the samples that are kept aside are made with it off. btrfs heeds that only for an empty file, so a copy of an earlier release stays as it is, and a snapshot keeps old blocks anyway.

**Cost.** btrfs neither compresses these files nor keeps checksums of them. Senders hash each sample that they read.

**Test.** `tests/test_staging_on_btrfs.py`, as root.

## Copies of earlier releases

This is open, and `test_a_dropped_sample_is_overwritten_in_place_in_an_earlier_releases_copy` shows it. 0.3.0 staged a job's corpus on a btrfs of 200 MB. After the upgrade, 20 samples were dropped, and the device was searched five epochs later:

| tried before the upgrade | samples left on the device |
|---|---|
| nothing | 20 |
| `chattr +C` on the copy, as the fix does for new ones | 20; the mark did not stick |
| deleting the staging folder | 0 |
| that, and filling the free room with zeros | 0 |

No write to such a file reaches its old blocks. A sender could stage it anew, but that only frees them. The third row is probably owed to discards, which make holes in a loop device's image, and which a disk need not heed. So the changelog's step is the fourth row.
