# A master did not restart on a full btrfs

**Found by** a tester of the last fixes.

**How it showed.** A launch ended, its head's btrfs was filled, and the next launch released no epoch. It said only that it waited for a master.
That breaks the promise that a master needs no free block to restart. On ext4 it held. A master that was only killed did come back once.

**Cause.** strace shows ENOSPC on the write of `master.address`, and `post_address` is retried until there is room.
The file had 33 bytes, and btrfs keeps such a one inline, with no block to overwrite.

**Fix.** The file is padded with blanks to 4 KiB, on a line of their own, or to whatever length it has if there is no room for that.

**Left.** A file of an earlier release [needs a free block once](../workers/no-save-on-a-full-btrfs.md), as the record does. The master's log then names the disk, but `run` does not.

**Test.** `tests/test_file_systems.py::test_a_launch_begins_again_on_a_full_btrfs`.
