# A manifest that was set aside forgot its drops

**Found by** a tester of launches.

**How it showed.** `index` replaced a job's `--manifest`, and kept the old one as `MANIFEST.DIGEST`. Resumed from that on new disks, the job trained on its dropped samples.

**Cause.** The change files stayed beside `MANIFEST`, and only links led there.

**Fix.** A manifest whose suffix is its own digest leads on to where it lay, as a link does. Moving the files would part them from a job that is running. The new manifest's jobs have another id, and so none of those changes.

`run` and `up` had advised the copy in the job's folder, or no `--manifest`, and both lost the changes too. With readers they now name this one.

**Tests.** `test_a_manifest_that_index_has_set_aside_keeps_its_changes` and the next.
