# A failing disk over its budget

Found in the review of 0.1.0. Case: `disk/failing_disk_stays_over_budget`.

**How it showed.** A worker that was restarted with a lower `--disk`, on a disk that failed writes, kept all its old room although it had dropped the samples.

**Cause.** Room was only given back by moving samples down and cutting the file, and the moves take writes.

**Fix.** When a step of that fails, as much room as the cut would have freed is punched out of the last holes. Once the cut succeeds, what is left of those is reserved again.
That is not done where the disk is merely full, since a neighbour would take the holes that samples must move into.

**Cost.** Until the disk recovers, part of the budget is not reserved.

**What is left.** The file keeps its length meanwhile. A file system that refuses to punch holes too keeps the room, and so do blocks that a hole shares with a sample.

To cut the file all the same was tried by hand, from 5.8 to 3 MB. The worker could then not open its store, and its trainer got no slice. Uncut, it served all 40 samples.
No cut can be harmless: a sample that lies beyond it can be neither moved nor fetched without a write, and trainers get only what is durable.

**Tests.** `test_a_disk_that_fails_writes_still_gives_back_what_is_over_its_budget`.
