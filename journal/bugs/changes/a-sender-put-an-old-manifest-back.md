# A sender put its old manifest back, and a takedown hit another row

**Found by** a tester of views and takedowns.

**How it showed.** A sender that was started by hand restarted after the corpus had been indexed anew. The next takedown was looked up in the old numbering.

**Cause.** Nodes swapped their job's manifest into the user's path.

**Fix.** They open it where it was set aside, and remake one only in their cache. [Only `index` writes a manifest](../../only-index-writes-a-manifest.md).

**Test.** `test_nodes_that_restart_leave_the_manifest_as_it_is` in `tests/test_indexing_in_place.py`.
