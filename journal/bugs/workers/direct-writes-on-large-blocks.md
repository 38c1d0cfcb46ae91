# Direct writes lost samples on blocks over 4 KiB

**Found by** a tester of workers' disks, as errors. A tester of the core then showed the loss.

**How it showed.** On XFS with 64 KiB blocks, under `peers`, a healthy disk reported EIO and senders sent up to 4.6 passes again. On a device that reorders requests, a sample that had been synced and released was gone, with no error.

**Cause.** Writes were cut into a direct middle and cached edges at multiples of 4 KiB. One lane's edge then read a block while another wrote into it directly, and wrote the stale bytes back.

**Fix.** They are cut at the largest of the page, the file system's block and the alignment that direct I/O asks for. With 4 KiB blocks the writes are the same as before. A kernel with 64 KiB pages was not tried.

**Test.** `test_lanes_that_write_directly_share_no_large_block`.
