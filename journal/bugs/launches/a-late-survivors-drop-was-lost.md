# A late survivor's drop was lost

**Found by** a tester of launches, as what was left of [a spare that displaced a survivor](a-spare-displaced-a-survivor.md).

**How it showed.** New machines and spares filled a relaunch, and the only survivor came after the last call. It became a spare, and the job trained for good on a sample that had been dropped with `--on-disks-only`.
A launch of a fixed size did the same, if a new machine had the survivor's rank.

**Cause.** A machine's record reached the masters only through its worker, and a machine with no place runs none.

**Fix.** No machine waits for a place while its folder has a drop that the job lacks. The head first sends it to the masters. They check the record's seal, and unite its drops with the job's, as they do for a worker. It waits only once a ballot has committed them.

| option | verdict |
|---|---|
| give the survivor a newcomer's place | Not built. It restarts every rank to deliver one list, and a launch of a fixed size has promised the rank. |
| the head passes the record on | Not built. It has the record already, but the spare would not know when the job has it, and a refusal could not reach the machine that must act on it. |
| tell waiting spares of each drop | Not built. A drop cannot wait for spares, and new machines were never told, so the late survivor must be handled anyway. |
| take its additions too | No. They [change epochs that were released without them](../changes/an-addition-rewrote-released-epochs.md), and `run` confirms none on disks only. |
| **the machine shows its record to the masters** | Chosen. |

**What no rule can do.** Epochs that begin before the survivor calls have the sample. Until then, the machines hold the same bytes and get the same messages as those of a job that never had a drop, and that job must start. That is the risk which the flag accepts.

**Cost.** About a second before such a machine becomes a spare. A drop in an earlier trial of the very same line now reaches the job when its machine calls, and not only when it gets a place.

**Tests.** `test_a_drop_on_disks_only_outlives_a_relaunch_whose_survivor_comes_late`, `test_a_survivor_whose_rank_a_new_machine_has_taken_gives_the_job_its_drop`, and `crates/master/tests/shown_drops.rs`.
