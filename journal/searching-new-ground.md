# Searching new ground

The review of 0.1.0 left some ground out. This is what was tried there, on real processes on one machine, from `4f03f2e` on.

## Found

- [A file that was replaced while it was indexed gave a mixture](bugs/corpus/a-mixture-of-two-versions.md).
- [Going back to 0.1.0 deleted the job](bugs/launches/going-back-deleted-the-job.md).
- [One failed read ended a sender, or indexing](bugs/corpus/one-failed-read.md).
- [A full etcd filled the masters' logs](bugs/masters/a-full-etcd-filled-the-logs.md).
- Under DeepSpeed's ZeRO, an `EpochLoader`'s state from within the job's first accumulation counted its batches as trained on, so a resume gave 88 samples of 96. ZeRO's optimizer holds copies of the weights, which
  show no gradients. A position now [awaits such an optimizer's first step](bugs/trainers/batches-fetched-ahead.md): `test_a_position_awaits_the_first_step_of_an_optimizer_on_copies_of_the_weights`.
- A test of a worker's threads failed on a busy machine, since it read their names before one had run and named itself.
- `make test` failed under Debian 12's Python 3.11.2, whose `tarfile` takes no `filter=`. Five tests would have failed under 3.14, which does not fork by default.
- docs/upgrades.md said that a job waits while its versions are mixed. A master that keeps a majority evicts the rest after `--evict-after`, as it does any silent worker.

## Held

**Mixed versions.** 44 jobs of five workers began under 0.1.0, on each transport, with one master or with three and etcd, some with credentials. Under load, each node and each trainer moved to this version in random order, and
in half of the jobs back and forth again. No epoch had two memberships or a wrong slice, and every job went on. `run` with either version as the head, `status`, `members`, `report`, `up`, workers and the Python client
refuse the other version in one line, and change nothing. The one poor line is that of 0.1.0's `members` on a newer folder, which speaks of an invalid port. Both versions can share a cache.
Launches of 0.1.0 that lost power went on under this version with the same slices: on files, rows and under `--corpus-rules`, fixed and elastic, with etcd and with credentials.
A launch cannot ask [an earlier one](bugs/launches/an-earlier-launch-went-on.md) of 0.1.0 whether it still runs, since that noted no masters.

**An etcd of three,** under a job with three masters. These are the seconds until three more epochs were released, on a busy machine.

| fault | seconds |
|---|---|
| its leader is killed | 3 |
| its leader, or the first member listed, is paused | up to 7 |
| a member is cut off from the others, and still answers masters | up to 9; 16 for its leader, just after another cut had healed |
| the first member's address drops all packets | up to 4 |
| compaction, defragmentation | no pause |
| it loses its quorum, or is over its quota | the job waits, and goes on within 6 once that is over |
| all members are restored from an old snapshot, together or each as a cluster of its own | up to 6 |
| one is restored as a cluster of its own, so that two masters are elected | up to 4; the workers' vote lets only one release |

Masters were restarted during most of these, and a member that had been removed stayed removed. `run` starts while the first member is cut off or silent.
test_etcd.py keeps the quota and the two elected masters.

**Files replaced in mid-job.** Tiny samples, files of 9 MB and rows, in a folder and on a web server, on each transport, were replaced over and over with others of the same or another size,
while senders restarted without their staged copies and workers without their disks. Every trainer got the bytes that were indexed. The suite of `crates/corpus` already does the like for S3.

**Web servers** that ignore the range, answer another, compress, send too much or too little, break off, or redirect to a login, in a circle or nowhere: indexing fails in one line, and a job waits, names the file, and goes on.
test_stores.py keeps most. Wrong bytes under the right headers are caught in a job. Nothing can catch them during indexing.

**Python 3.13.** The tests of the client, the datasets, the loaders and the frameworks pass. So do those of the loaders and the examples with `forkserver` as the default, as 3.14 has it; 3.14 itself was not at hand.
A fork within 100 ms of a read gets Python's warning about threads, because of the one that closes idle files. The child never waits for its locks.

**DeepSpeed** on two CPU ranks, with no ZeRO and with stages 2 and 3: an `EpochLoader`'s state, saved in or after an accumulation, resumed with each sample once. The one from before the first step is above.

**Slurm.** `tests/schedulers.sh` passes.

**The README.** In a fresh clone with empty caches, as an ordinary user with Debian 12's Python, the demo, the quickstart and `plan` work as pasted. So does `make test`, but for the faults above.

NFS and the clouds' own stores are still untried.
