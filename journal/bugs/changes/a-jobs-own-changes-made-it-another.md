# A job's own changes made its corpus look like another

Found by testers of the guides and of changes. After `corpus add`, a line with `--new-job` deleted the job, and a new head refused it. A head that had missed a drop refused the deleted file. Nodes that had made their own `--manifest` could not begin on new machines.

**Cause.** `--new-job` skipped the job's manifest. Only the machine's own record excused files, and the count of first samples included added ones.

**Fix.** Machines bring their records to the meeting, and every check allows for the changes in those and in etcd.

**Test.** `test_new_job_resumes_a_job_whose_own_changes_explain_the_corpus` and the two after it, such as `test_a_head_that_missed_a_drop_excuses_the_deleted_file`.
