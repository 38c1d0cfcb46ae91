# A damaged mirror that could not be deleted stopped the job

**Found by** a tester of stores and mirrors.

**How it showed.** One sender's disk spoiled a mirror and turned read-only. After 100 s the job still waited, and had sent 397 MB for a corpus of 49 MB.

**Cause.** The failed deletion was ignored, so the holder served the same bytes again.

**Fix.** The sender remembers the copy, and opens it no more. It then answers as for one that it cannot make, so the others read the store or stage the file.

**Tests.** `test_a_job_goes_on_though_a_damaged_mirror_cannot_be_deleted`, in `tests/test_senders_disks.py`.
