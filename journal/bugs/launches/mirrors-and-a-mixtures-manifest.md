# Mirrors did not give way to a mixture's manifest

Found by a tester of the fixes to automatic senders.

**How it showed.** A first launch of a mixture with caches of 21 to 23 MB exited for want of room, beside a stripe of 15 MB.

**Cause.** That write was not among those for which mirrors are deleted.

**Fix.** It is now, and so is the copy of the manifest in the job's folder. So are a view and the scratch file that makes it.

**Tests.** `test_mirrors_give_way_to_a_mixtures_manifest` and `test_mirrors_give_way_to_a_view`, in `tests/test_room_for_mirrors.py`.
