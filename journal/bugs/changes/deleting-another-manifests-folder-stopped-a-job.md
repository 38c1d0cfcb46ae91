# Deleting another manifest's folder stopped a job

**Found by** a tester.

**How it showed.** A job's link led to its manifest, to a copy of a later one, and to a third. The job went on at the first. When the copy was deleted, it waited.

**Cause.** `Course::places` takes as home the last place that is not foreign. The deleted one is now bare, as is a share that is not mounted.

**Fix.** A look that finds the job's manifest at an earlier place moves that to the trail's end. So the trail has the order in which the files were already written.

**Test.** `tests/test_links.py::test_a_job_goes_on_once_a_place_that_never_had_its_manifest_is_deleted`.
