# A full disk hid a lost machine from waiting ranks

**Found by** reading.

**How it showed.** A job goes on while something else fills its disks, since its room is reserved. But ranks that waited for an epoch there did not hear of a lost machine, and waited for `--evict-after`.

**Cause.** `run` tells them through a file beside the socket, and made a new one for each loss.

**Fix.** A launch that evicts makes that file and a spare as it starts, of 4 KiB each. They swap names, as a record's do.

**Left.** A disk that takes no write at all still hides a loss from its own ranks, and so does a full one if the list outgrows its block, at over a hundred machines. The other machines' ranks hear, and torchrun restarts all. To tell ranks without a disk would take another channel from `run` to them, which was not tried. `test_ranks_on_a_disk_that_takes_no_write_hear_of_a_lost_machine` is expected to fail.

**Test.** `test_ranks_on_a_full_disk_hear_of_a_lost_machine`.
