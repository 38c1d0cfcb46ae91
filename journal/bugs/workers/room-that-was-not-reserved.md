# Room that was not reserved

Found in the review of 0.1.0. Cases: `disk/copy_on_write_disk_fills_up`, `disk/full_disk_without_fallocate`.

**How it showed.** On btrfs a worker filled a disk of 1.3 times its budget within a few epochs. On ext4 without extents, six workers with room for 1.5 slices each never got epoch 0. Both jobs then waited for ever.

**Cause.** All that a worker does about a full disk rests on writes inside its data file needing no room. On btrfs they took new blocks, while the old extents stayed.
Without `fallocate` the file was sparse, so moving a sample to give room back took room.

**Fix.** The folder and its files are marked `NOCOW` as they are opened. Where `fallocate` is not supported, the file is lengthened by writing zeros.

**Cost.** btrfs keeps no checksums of those files and does not compress them; samples have their own hashes. Without `fallocate` a worker writes its whole budget once before its first sample:
110 s for 225 GB at 2 GB/s. After 30 s of that, `status` says that its disk does not answer.

**What is left.** btrfs heeds the mark only for an empty file, so empty a folder that 0.1.0 filled. A snapshot makes it copy each block once more, and ZFS always does. No program can reserve room there:
a snapshot holds every block of the worker's files, those of any reserve too, and each later one holds what was written since. So for any reserve, enough snapshots use it up.
In `test_a_worker_keeps_its_room_after_a_snapshot`, which is expected to fail, two epochs took 8.9 MB beyond a budget of 10.

**Tests.** `test_file_systems.py`: `test_a_worker_keeps_to_its_budget_where_writes_are_copied`, `test_a_worker_takes_its_room_where_none_can_be_set_aside`.
