# Views and added manifests were not found through a link

**Found by** a tester. [Writing views at a link's target](a-view-lay-beside-a-link.md) bred the first case, and 0.5.0 had the second.

**How it showed.** A master with no `--corpus` began no epoch after a takedown, and `corpus drop` failed away from the head, if the job's view had been made through a link. And a takedown at a link to `MANIFEST.added-ID` exited with 0, and bound no job.

**Cause.** Both looked only at the typed name.

**Fix.** Views are listed beside every name on the way, and `takedown` looks for that ending where the link leads too.

**Tests.** `test_the_views_of_a_links_target_are_listed` and the next in `tests/test_links.py`.
