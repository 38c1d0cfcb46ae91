# A new job under `--manifest` never looked at its corpus

**How it showed.** A corpus had grown from 120 files to 200 since its manifest was made. `run --manifest` trained on the 120 and exited with 0: in an empty `--dir`, with the next seed, and with `--new-job`.
Where JSONL shards had been rewritten, the new job got the old rows from the staged copies. 0.1.0 did the same. Found by a tester of the operator's tools.

**Cause.** [The check](a-manifest-hid-a-changed-corpus.md) was made only for a job that resumed, and a launch's master leaves the listing to the launch.

**Fix.** Every launch makes it. A new job, or a line with `--new-job`, also refuses a file that the manifest does not name. A job that the folders or etcd hold resumes as before, beside a stray file or with its corpus away.
A new job hashes files with new times only if rows are staged already. Otherwise its senders read and check every sample, so a file that has changed and kept its size makes the job wait, and name it.

**Cost.** A listing at the start of a job, for which the store must be up, and the keys must allow it. A staged copy of the corpus with new times is hashed once.
A requeue on machines that are all new, with no etcd, looks the same as a new job, and is refused beside a stray file. Move the file away, or give `--senders 0` and start a sender by hand. `--exclude` would make another job.

**Tests.** `test_a_new_job_refuses_a_corpus_that_has_outgrown_its_manifest` and the three after it in `tests/test_run.py`, and `test_new_machines_resume_a_job_in_etcd_with_its_manifest_beside_a_stray` in `tests/test_launch.py`.

**Cases.** `new_job_on_a_stale_manifest`, `new_job_gets_the_old_rows`.

**A gap in the fix.** `tar rf` added samples to a shard within its padding. The size was the same and the old samples still hashed, so a new job left the new ones out. Found by a tester of the corpus (case `new_job_leaves_out_what_a_shard_gained`).
Now plain tars with new times are always hashed. The cost is that a copy of such a corpus is read once on each sender's machine, unless the manifest was made of that copy.

**A bug of the fix.** New machines that started before etcd took its silence for no job, and refused a stray file. Found by the same tester (case `requeue_refused_while_etcd_is_late`).
Now they wait for etcd, up to `--launch-timeout`, if the corpus would not do for a new job. The test with etcd above starts it late.
