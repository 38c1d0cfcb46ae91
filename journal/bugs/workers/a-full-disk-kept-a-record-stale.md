# A full disk kept a worker's record stale

Found by a tester of the record. Case: `a_full_disk_keeps_a_workers_record_stale`.

**How it showed.** On a full disk, no worker could save a drop of 10,000 samples. It was confirmed, and lost with the master's disk.

**Cause.** The two files of the record kept their blocks, but had none to grow into. And [a failed save counted as a vote](../masters/a-failed-save-counted-as-a-vote.md).

**Fix.** Each file has 32 KiB set aside beyond its end. A record that grows by more makes the worker give back side information. If it has none, the change is not confirmed, and the job waits until some room is freed.

**Test.** `both_header_files_keep_room_to_grow_on_a_full_disk` in `crates/store/tests/folder.rs`.
