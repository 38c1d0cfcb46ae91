# A copy of `up`'s folder was known only by its name in etcd

**Found by** a tester of the operator's tools.

**How it showed.** A drop in a copy reached the original job if that had `--job`, or no etcd. And a backup that was put back in its own place could never confirm a change, which 0.3.0 could.

**Cause.** Whether to write change files was guessed from the suffix of the job's name in etcd, which a restored backup gets too.

**Fix.** `up` marks a copy with a file: one whose original is still in its place, or that etcd shows to be a copy at another path. The user deletes the mark to make it the job.
Without etcd, a copy whose original has gone has the very files of a folder that was moved to another disk, and counts as that.

**What a tester of the record then found.**

| how it showed | fix |
|---|---|
| An addition in the original changed epochs that the copy had released. | `up` notes a copy's next epoch at each start, and additions from the files begin no earlier. A first fix counted the additions that it had inherited, and a second tester broke that twice: by deleting the mark, and with a copy of 0.3.0. A third showed that a copy with no mark wrote that later epoch for its original, so one that would is refused. To have it note its epochs beside the manifest would delay the original's additions. |
| A copy that 0.3.0 had started got no mark. | With etcd it gets one, once, if its original is in its place. |
| Nor did a copy at the same path in another container. | It does if the original's master outlasts two leases. While that is stopped, the copy has the very files of a backup that was put back. |
| A renamed folder was marked as a copy of the next job in its place. | The runs' ids are compared. Names would miss an original that was named since. |
| `slice --manifest COPY` looked for the change files beside that copy. | It looks beside the job's own. |

**Tests.** From `test_a_named_copy_changes_its_original_only_once_it_is_told_to` to `test_a_backup_that_is_put_back_confirms_changes` in `tests/test_confirmed_changes.py`.
