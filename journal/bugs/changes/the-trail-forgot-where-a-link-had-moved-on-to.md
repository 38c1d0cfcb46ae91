# The trail forgot where a link had moved on to

**Found by** a tester of [a job's places](../../a-jobs-places.md), which bred the second case.

**How it showed.** A folder's link moved on under a job, a row was taken down through it while the job was down, and the link was pointed back. The job trained on the row. And a job waited for an operator once its link had gone to a copy of a later manifest, and then on to another.

**Cause.** The trail had only places with the job's manifest, and its last entry was always the home.

**Fix.** The trail has every place that a look has seen. The home is the last that has no other manifest. Keys now cast doubt only where the job's manifest is, since a place with none may have had any.

**Cost.** The trail grows by a path each time a link moves under a running job, and each look opens the manifest there.

**Tests.** `test_a_takedown_counts_where_a_link_had_moved_on_to_once_that_is_pointed_back` and the next in `tests/test_links.py`.
