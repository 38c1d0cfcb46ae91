# A move checked only where its link led now

**Found by** a tester. It was the last gap of [the trail](only-a-masters-memory-knew-where-a-link-led.md).

**How it showed.** A folder was archived, a row was taken down at `latest/m`, and `latest` moved on. The job's machines took `--manifest archive/m --moved-from latest/m`, and trained on the row.

**Cause.** The move read only beside the typed name.

**Fix.** If the record's trail shows that the link has left the job's manifest, the move checks that place too, and takes the highest epoch from it.

**Left.** Machines with no record have no trail, so they must be given the manifest's real former place.

**Test.** `test_a_move_leaves_no_takedown_where_a_link_once_led` in `tests/test_moves.py`.
