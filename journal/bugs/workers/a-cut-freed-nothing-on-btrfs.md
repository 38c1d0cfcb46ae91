# On btrfs, cutting the data file freed nothing

Found by a tester of the record.

**How it showed.** Four workers shared a btrfs with room for 1.15 slices each, and never got epoch 0. No file held 37 of the 184 MB. A worker that joined two others hung their job in the same way.

**Cause.** A worker reserved its budget with one `fallocate`, which makes extents of up to 256 MiB. btrfs frees an extent only once no part of it is in use: cutting 10 MiB off 60 freed nothing.
And what it does free shows only after its next commit, up to 30 s later. By then a worker has given back all of its side information.

**Fix.** On btrfs a file is reserved in pieces of 64 KiB, which grow with it up to a thousandth of its length. A cut that leaves under 2 MiB free syncs the file system.
The same job now runs, with 98 KB held by no file, and so does one with room for 1.008 slices each. Other file systems get one call, as before.

**Cost.** That sync also waits for other programs' writes. Reserving took this long, in one run each on loop devices:

| | 1 GB | 225 GB | 1 TB |
|---|---|---|---|
| btrfs, one call | | 0.04 s | |
| btrfs, pieces of 1 MiB (not taken) | | 6.7 s | |
| btrfs, growing pieces | 0.11 s | 0.38 s | 0.59 s |
| ext4 | 0.003 s | 0.20 s | 1.0 s |
| XFS | 0.003 s | 0.001 s | 0.004 s |

**What is left.** A cut still keeps the rest of the extent that it falls in. In a new file that is one piece. A file that an earlier release reserved keeps its large extents, and only a copy, which needs room, could split them.
`test_a_cut_frees_room_that_an_earlier_release_reserved_on_btrfs` is expected to fail.

**Test.** `test_room_that_a_worker_gives_back_on_btrfs_is_free_at_once` in `test_file_systems.py`.
