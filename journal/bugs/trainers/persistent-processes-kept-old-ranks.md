# Persistent processes kept the ranks from before the process group

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** A script looked at one batch of a loader with `persistent_workers=True`, and made its process group later, as under Lightning's own launcher. Both ranks then read the same 104 of 208 samples in every epoch, with no error.
Validation did likewise. With a later `dp_rank` it was an `IndexError`.

**Cause.** The cursor is in shared memory, but the ranks were a plain attribute, which only the trainer's process changed.

**Fix.** Every change of the ranks goes into a shared log, which a loader's process reads before it locates an index. Entries name the trainer's process, since spawned ranks share the log.

| other design | why not |
|---|---|
| The ranks beside the cursor | Validation has no cursor, and `join_group` changes the ranks without moving it. |
| A log for each dataset | Built first. It is a fifth file, and a fork server can pass on only about 250, so 60 datasets would no longer fit. All of a process's datasets now share one. |

**Cost.** A look at eight bytes of shared memory for each read in a loader's process. The first version read the log each time, which took two system calls.

**Test.** `test_persistent_processes_follow_the_ranks_that_their_dataset_learns_later`.
