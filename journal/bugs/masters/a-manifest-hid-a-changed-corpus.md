# `--manifest` hid a change to the corpus

**How it showed.** The files were rewritten in place, and `run --manifest F` was typed again. Trainers got the old bytes in every epoch, and the launch exited with 0. Found by a tester of the operator's tools.

**Cause.** [The last fix](a-manifest-of-the-last-corpus.md) looked only at a corpus that had moved. A job that resumes under `peers` may never read a byte of it.

**Fix.** Whenever a job resumes, each machine with a sender lists the corpus and holds the manifest's files to it. A file that is gone or has another size is refused at once. One with other times is hashed,
and noted in the cache if its samples are the same, so a copy is accepted and is read once. Files that the manifest does not name are passed over, unless the corpus has moved. This replaces the last fix's indexing.

**Cost.** A listing at each resume. A copy with new times is hashed at its first resume, unless the manifest was made of that copy. A new job was not checked until [later](a-new-job-never-looked-at-its-corpus.md).
With `--senders 0` the corpus may be out of the launch's reach, and the manifest is the user's word.

**Test.** `test_a_manifest_in_the_line_does_not_hide_a_change_to_its_files` in `tests/test_run.py`.

**Case.** `manifest_and_a_changed_corpus`.

**A bug of the fix.** A resume waited out an outage of the store, and exited with 2 at an empty mount point, though the disks held all that it needed. Found by a tester of launches (case `resume_during_an_outage`).
Now it warns and goes on, unless the corpus has moved. The cost is that files rewritten behind such an outage go unseen until a sender reads them, or the next resume.
The test is `test_a_job_with_a_manifest_resumes_from_its_disks_while_its_corpus_is_away` in `tests/test_run.py`.

**A corpus below the mount point.** That held only if `--corpus` was the mount point itself: `/mnt/train` did not exist, and the resume exited with 2. Found by a tester of the operator's tools (case `corpus_below_an_empty_mount_point`).
Now a folder that is missing counts as away, if a machine remembers that the job had that path. Any other path is still refused as a typo. Nothing is staged ahead while the corpus is away.
Such a launch can follow no link, so it keeps the place that the last one noted, or the corpus would look moved once it is back (case `unmounted_launch_makes_the_corpus_look_moved`).
To compare that note with the path as typed instead let a link to a larger corpus through (case `folder_replaced_by_a_link_to_a_larger_corpus`, and `test_a_manifest_does_not_hide_that_a_link_to_a_larger_corpus_has_taken_its_place`).
The test is `test_a_job_with_a_manifest_resumes_while_a_folder_above_its_corpus_is_unmounted`.

**Keys that may not list.** 0.1.0 ran with a manifest and keys that could only get objects, and such a job was refused at its resume. Found by a tester of the corpus (case `new_job_needs_to_list_its_bucket`).
Now a refusal by the store counts as an outage: the job warns, and resumes unchecked. The test is `test_a_job_with_a_manifest_resumes_with_keys_that_may_not_list_its_bucket`.

**A marked mount point.** It exited with 2 if the bare mount point held any file, where 0.1.0 resumed. One empty file, the usual mark, now counts as none (`test_a_job_with_a_manifest_resumes_though_the_bare_mount_point_holds_a_file`).
A folder with anything more is refused on purpose: it may be a corpus that was replaced by files of other names, and the job would train on the old one.
