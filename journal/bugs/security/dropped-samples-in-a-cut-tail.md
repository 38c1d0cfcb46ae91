# Dropped samples stayed in blocks that a data file had given back

Found by a tester of disks, who searched the device under three workers.

**Cause.** A data file shrinks whenever slices get lighter. Its end was cut off as it was, and a later drop can overwrite only what is still in the file.

**Fix.** In a job with readers, every shrink zeroes and syncs what it cuts off, since any of it may be dropped later. On a full disk only the sectors that are not zeros are written, since filling a hole takes room (`a_shrink_on_a_full_disk_overwrites_what_lies_behind_a_hole`). At first the cut was made after any failed write, as a tester of disks read in the code. Now the shrink is tried again, and punches no holes meanwhile (`a_shrink_gives_back_no_room_that_it_could_not_overwrite`; not shown on real processes).

**Test.** `the_room_that_a_shrink_gives_back_keeps_no_sample_that_may_be_dropped`.

**Cost.** One write and sync of the bytes that are cut off.
