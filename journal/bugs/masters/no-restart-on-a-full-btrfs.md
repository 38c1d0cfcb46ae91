# A master does not restart on a full btrfs

**Found by** a tester of the last fixes.

**How it showed.** A launch ended, its head's btrfs was filled, and the next launch released no epoch. It said only that it waited for a master.
That breaks the promise that a master needs no free block to restart. On ext4 it held. A master that was only killed did come back once.

**Cause.** strace shows ENOSPC on the write of `master.address`, and `post_address` is retried until there is room.
The file has 33 bytes, so btrfs probably keeps it inline, with no block to overwrite. That part is not proven.

**Fix.** No fix was tried: the code was frozen for 0.4.0. The bug is open.

**Test.** `tests/test_file_systems.py::test_a_launch_begins_again_on_a_full_btrfs` is expected to fail.
