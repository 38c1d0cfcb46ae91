# One bad sector

Cases: `disk/bad_sector_in_data`, `disk/bad_sector_in_index`, `disk/bad_sector_in_header`.

**How it showed.** One sector that failed every read until it was written stopped the whole job. Under the data file a restart did not help, and under the header the worker could not start.

**Cause.** Samples and records are written as parts of blocks, which the kernel must read first. So the write that would have mended the sector failed, for ever.
A run of records was also read before it was written, and an error in reading the header was always passed on.

**Fix.** Once writes have met unreadable blocks for 5 s, such a block is written whole, as zeros (`disk/bad_sectors.rs`). An outage that is shorter costs no neighbour's bytes.
Records whose run cannot be read are written one by one. A header that stays unreadable for 5 s counts as damaged, and a spare header that cannot be written over is made anew.

**Cost.** Whatever else lay in that block is lost, found by its hash, and fetched again. A worker that loses its header loses its copy of the job record, as after a wipe.

**Tests.** `test_a_bad_sector_is_outlived`, on a real ext4 over a device whose sectors go bad.

## In a block of over 4 KiB

**Found by** a tester of the workers, as a lead.

**How it showed.** On XFS with blocks of 64 KiB, one bad sector under the data file or the index stopped the job for good.

**Cause.** The zeros covered 4 KiB, which is only part of such a block, so that write failed too.

**Fix.** They now cover all that is unreadable around the write's end, within the page cache's unit. To zero the whole unit would have cost readable samples where a file system gives a large one, as NFS does.

**Test.** `test_a_bad_sector_in_a_large_block_is_outlived`.
