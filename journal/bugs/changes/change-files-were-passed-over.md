# Change files were passed over in three more ways

**Found by** a reviewer, and a tester of jobs' whole lives.

**How it showed.** New machines trained on dropped samples: under `up` or a master started by hand, with another transport or other settings; after the last change file was deleted; and after a link was pointed at a copy of the manifest.

**Cause.** Only `run` took the scheme from the files, or refused other settings. Nothing showed where the files should end. They were written only beside a link's target.

**Fix.** All three ways to found a job ask `ChangedJobs::scheme`. A change is confirmed only once `MANIFEST.made-N` says that its file was written, and a master that has read a file puts it back if it goes. Changes are also written beside each link, unless its folder is read-only. If every file beside a manifest is deleted, it cannot be told from a new one.

**Test.** `test_up_finds_the_changes_under_another_transport` and the three after it, in `tests/test_confirmed_changes.py`.

**Cost.** One more small file for each change.

`tests/test_lives.py` draws whole lives of jobs over these and the other fixes of changes. Under 0.3.0 nine of nine failed, eight of them by a drop that returned.
