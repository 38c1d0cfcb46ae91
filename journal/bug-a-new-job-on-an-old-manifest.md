# A new job began on an old manifest

Found by a tester of the core, and caused by [an earlier fix](bug-a-replacement-and-a-changed-file.md); 0.1.0 was right. Cases: `refusal_of_a_changed_corpus_holds_only_once`,
`new_job_begins_on_a_stale_corpus` and `replacement_master_exits_while_the_corpus_is_away`.

**How it showed.** A corpus had grown from 120 files to 180 since it was indexed. A new job that was started by hand trained on the 120, with no error: at its second start, or at its first if a relay or a sender
of the job before was still running. A user who took the error's advice and indexed again was refused as another job. And a replacement master exited with 2 if the corpus was missing for a moment.

**Cause.** The refused master had saved a blank record, which at the next start vouched for the manifest. And any node's term counted as proof that the job had begun.

**Fix.** A blank record vouches for nothing, and binds no master of another job. Only a worker that remembers this job, and has had a master of it, lifts the objection. Until then the master welcomes nobody, so it
leaves no such worker behind. A corpus that is missing or does not answer is treated as one that has changed.

A master that has its own record, or has copied it from etcd at an earlier start, resumes that job as before, and does not list the corpus.

**Cost.** A standby that has never led lists the corpus at each start. With etcd, a job that has lost its master's folder and most workers' disks may need its corpus unchanged to go on.

**Tests.** `tests/test_replacements.py`: the two on a new job, and `test_a_blank_master_takes_over_while_the_corpus_is_missing`.
