# A new job began on an old manifest

Found by a tester of the core, and caused by [an earlier fix](a-replacement-and-a-changed-file.md); 0.1.0 was right. Cases: `refusal_of_a_changed_corpus_holds_only_once`,
`new_job_begins_on_a_stale_corpus` and `replacement_master_exits_while_the_corpus_is_away`.

**How it showed.** A corpus had grown from 120 files to 180 since it was indexed. A new job that was started by hand trained on the 120, with no error: at its second start, or at its first if a relay or a sender
of the job before was still running. A user who took the error's advice and indexed again was refused as another job. And a replacement master exited with 2 if the corpus was missing for a moment.

**Cause.** The refused master had saved a blank record, which at the next start vouched for the manifest. And any node's term counted as proof that the job had begun.

**Fix.** A blank record vouches for nothing, and binds no master of another job. The objection is lifted only if most of the members remember this job, and have had a master of it. Until then the master welcomes nobody, so it
leaves no such worker behind. A corpus that is missing, unusable or does not answer is treated as one that has changed. Before it exits the master blanks its record and lists the corpus again, and goes on if that is now sound.

A second tester broke the first version of this, in which one worker was enough and the record was kept: `leftover_lifts_the_objection`, `etcd_refusal_holds_only_once`, `store_blip_is_final`,
`standby_exits_on_a_stray_folder`, and in the fix beside it `guess_counts_first_members` and `remake_refuses_an_old_exclude`.
A sender, or a master with a record, that has lost its manifest also takes an `--exclude` that matches nothing any more.

A master that has its own record resumes that job as before, and does not list the corpus. A record that it has only copied since it found the change, as a standby does, is not its own until it has led:
the file `corpus.in-doubt` in its folder says so. A third tester found that (`etcd_standby_vouches_for_the_old_manifest`), and that newcomers which had yet to start counted against the job (`replacement_exits_while_newcomers_are_awaited`).
A fourth found that a standby of a running job kept that file for good, and refused the job after a power cut (`replaced_standby_refuses_a_running_job`). It now drops its objection once etcd's record has a later term or release
than it first read, since only a master that leads gets it there. And a copy in doubt no longer binds a master whose corpus has been indexed since (`etcd_standby_exits_after_the_advice`).
A blank master with no manifest [listens for its job's nodes](a-blank-master-was-taken-for-a-typo.md) before it exits.

**Cost.** A standby that has never led lists the corpus at each start. A job that has lost its master's folder and half of its workers' disks needs its corpus unchanged to go on,
unless a standby has seen a release since it started.

**Tests.** `tests/test_replacements.py`: `test_a_new_job_refuses_a_changed_corpus_each_time_whatever_is_left` and those after it.
