# Deleting another manifest's folder stopped a job

**Found by** a tester. **It is open.**

**How it showed.** A job's link led to its manifest, to a copy of a later one, and to a third. The job went on at the first. When the copy was deleted, it waited.

**Cause.** `Course::places` takes as home the last place that is not foreign. The deleted one is now bare, as is a share that is not mounted.

**No fix was built.** A place that was passed over could move to the trail's front. But the trail's order also says where takedowns and changes are written, so that needs testing of its own.

**Test,** expected to fail: `tests/test_links.py::test_a_job_goes_on_once_a_place_that_never_had_its_manifest_is_deleted`.
