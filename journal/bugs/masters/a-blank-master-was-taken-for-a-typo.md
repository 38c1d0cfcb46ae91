# A blank master was taken for a new job's with a typo

Found by a tester of the manifests. Cases: `etcd_standby_exits_on_a_stray_file` and `remake_refuses_an_old_exclude`.

**How it showed.** A master's machine was replaced in mid-job. The new master exited with 2 if an `--exclude` no longer matched anything or, under `--etcd-job`, if a file had been added to the corpus.

**Cause.** With no record and no manifest, its input is that of a new job with a typo, or under a used name. Those must be refused.

**Fix.** It first listens for a node that has had a master (`master_callers.rs`). Those with a leader call every 10 s, and the others at once. If one does, it takes the `--exclude`, and may take a job over but begin none.
Under `--etcd-job` the caller must be of the job in etcd. It then says so, and lists the corpus now and then until that gives the job's samples.

**Cost.** A master that is started by hand names those two mistakes at once, but exits 12 s later. A replacement still exits if no node of its job runs within that time, and can be started again.

**Tests.** `test_a_blank_master_with_no_manifest_takes_over_though_what_was_excluded_is_gone` and the two after it, in `tests/test_replacements.py`.

## Before its mount

Found by the check of promises. Case: `replaced_master_exits_before_its_mount`.

**How it showed.** A replacement that started before its corpus was mounted exited with 2, and nothing started it again. So did a standby in etcd that had its record and no manifest, if it read the corpus at another path than the leader.

**Cause.** The first listened for callers only over an `--exclude`. The second waits if the record names its `--corpus`, but its copy named the leader's.

**Fix.** A blank master also listens if the corpus is missing or empty, and once called waits for it. A standby writes its own paths into its copy of the record, as a leader does.

**Cost.** A mistyped `--corpus` is named at once, but ends a master that is started by hand 12 s later. A blank one that a job's nodes call waits for that path, and says so.

**Tests.** `test_a_blank_master_with_no_manifest_waits_for_a_mount_once_a_worker_has_called` and the one after it.

## With both

Found by the check of promises. A blank master took a job over beside a changed file, and also with a damaged manifest, but exited with 2 if it had both.
To name the file, indexing read the manifest's samples and met the damage. That error was not among those after which the master goes on.

That is fixed: `test_a_blank_master_with_a_damaged_manifest_takes_over_beside_a_changed_file` passes.
