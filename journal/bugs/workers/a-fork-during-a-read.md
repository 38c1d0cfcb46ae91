# A fork during a read

Found in the review of 0.1.0. Case: `disk/fork_keeps_deleted_data`.

**How it showed.** A process that was forked while another thread read kept the data file open for as long as it lived. After a wipe, that file's room stayed taken.

**Cause.** Only the files kept between reads were closed before a fork, and not those that a read was using.

**Fix.** A fork waits for the reads that are under way, and holds up new ones until it is over (`client/src/fork.rs`).

**Cost.** A fork waits for one read of the disk, and at most 2 s.

**Tests.** `test_a_fork_during_a_read_inherits_no_data_file`.
