# Removals that no file shows

**Found by** a reviewer of the guides' limits. A check of a job's record showed the first form on real processes. **All three are open.**

**How it shows.** Machines with no record of the job learn of drops and takedowns only from the files beside its manifest. They train on those samples, with no error, in these cases:

| case | it looks like | test, expected to fail |
|---|---|---|
| The files were deleted, restored from before, or left behind by a copy. Or a drop had `--on-disks-only`. | A manifest from which nothing was ever removed. | `test_new_machines_miss_no_removal_though_the_files_beside_the_manifest_are_gone` |
| The credentials read the manifest and `made-0`, may not list, and are denied all else. | [Credentials that may read everything but not list](../../a-denial-needs-a-witness.md), beside no change. | `test_credentials_that_read_only_the_manifest_and_its_first_witness_miss_no_drop` |
| The job runs 0.4.0 or earlier. | That code reads no takedown. | `tests/bugs/changes/a_job_of_0_4_0_trains_on_a_takedown.py` |

**What was tried.** A mark in the manifest [was built and taken out](unread-change-files-counted-as-none.md), since older manifests cannot have it. [Marking the manifest's object](../../takedowns.md) was weighed, and not built.
A takedown could have been a change file that 0.4.0 refuses. It is none, and the takedowns of 0.5.0 are stored already.

**What holds.** One file that is missing among the others is noticed by its witness. Machines that have the record refuse another place, and so do new ones if there is no manifest at all.
