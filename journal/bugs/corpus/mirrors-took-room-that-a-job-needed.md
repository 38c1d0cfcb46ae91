# Mirrors took room that a job needed

**Found by** a tester of stores and mirrors, and one who ran the old cases.

**How it showed.** Under a quota, mirrors took all of it: `run` exited with "Disk quota exceeded", or a checkpoint of 2 MB failed. On a cache of 84 MB, three first launches of three found no room for the manifest.

**Cause.** Room was judged only by `statvfs`, every 200 ms. A write that failed freed nothing, and was not repeated.

**Fix.** `staging/shortage.rs`. A write of a manifest, a log of samples or a staged copy that finds no room deletes a tenth of the mirrors on its disk, twice as many at each further failure, and is repeated. Mirrors that are being written are given up if the finished ones are not enough, since the write may come from the very thread that makes one.
A mirror that meets a quota frees a tenth too, and what the worker may yet need. What is left is the limit for an hour, or for a minute after a full disk.

A quota that the mirrors never reach stays unseen, so a worker or a checkpoint that then uses up the rest deletes none.

**Tests.** `test_mirrors_give_way_to_the_manifest_of_a_first_launch` and `test_mirrors_leave_room_for_a_checkpoint_under_a_quota`, in `tests/test_senders_disks.py`.

## Still open

Under `peers`, mirrors are still being made once trainers have begun. For a moment they fill the quota, before the sender learns of it and gives a tenth back. A checkpoint that was written then failed in 2 of 26 runs. Its two cases are expected failures, and no fix was tried. With relays the quota is reached before the first release, and none of 26 failed.
