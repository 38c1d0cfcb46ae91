# Mirrors took room that a job needed

**Found by** a tester of stores and mirrors, and one who ran the old cases.

**How it showed.** Under a quota, mirrors took all of it: `run` exited with "Disk quota exceeded", or a checkpoint of 2 MB failed. On a cache of 84 MB, three first launches of three found no room for the manifest.

**Cause.** Room was judged only by `statvfs`, every 200 ms. A write that failed freed nothing, and was not repeated.

**Fix.** `staging/shortage.rs`. A write of a manifest, a log of samples or a staged copy that finds no room deletes a tenth of the mirrors on its disk, twice as many at each further failure, and is repeated. Mirrors that are being written are given up if the finished ones are not enough, since the write may come from the very thread that makes one.
A mirror that meets a quota frees a tenth too, and what the worker may yet need. What is left is the limit for an hour, or for a minute after a full disk.

Under `peers`, mirrors are still being made once trainers have begun. For a moment they filled the quota, and a checkpoint that was written then failed in 2 of 26 runs. So [the system is now asked for the quota](../../limits-that-free-bytes-hide.md).

**Tests.** `test_mirrors_give_way_to_the_manifest_of_a_first_launch` in `tests/test_senders_disks.py`, and `tests/test_room_for_mirrors.py`.

## Still open

A file server's quota is not asked for. Mirrors find it only by reaching it, and give nothing back if another file uses it up. The expected failure hides a btrfs quota's figures.
