# A renamed folder gave trainers another user's worker

**Found by** asking what a user can do who may rename a folder above `--dir`, as on a disk with mode 777.

**How it showed.** He moves the job's folder away, and puts his own socket under its name. A trainer that was root, or that shared a group with him, took that for its worker. A worker gives the samples' hashes, so he could have given it any bytes.

**Cause.** Trainers refuse another user's folder only in a sticky one, since a pod's `emptyDir` has mode 777 and may hold another container's worker. `RESHUFFLE_WORKER_USER` only added a user to those who pass.

**Fix.** Once that variable is set, no other user passes but the trainer's own and root. `run` always sets it.

**Still open.** By the code, this is what else a rename gives him:

| he can | and then |
|---|---|
| swap the data file | Reads fail their hashes, which came over the socket. |
| take the folder away | It is as a wiped disk. A node that restarts refuses his folder, so the job waits. |
| put back a folder that he moved away earlier | It is as a restored disk, with [those limits](../../what-no-quorum-can-survive.md). No check of owners sees it, since the folder is ours. |
| lead the socket's name to another job of the same user | Trainers read that job's slices. |
| swap the path between a check and a write | `run` writes or deletes its own names in another folder. |
| listen for trainers that were started by hand, with no such variable | They trust him as before. |

Only a refusal of the folder closes all of these, and [that refuses pods and shared disks](../../what-the-guards-leave-open.md#two-refusals-that-were-weighed).

**Test.** `test_a_launchs_trainer_talks_to_nobody_who_has_taken_the_name_of_its_folder`.
