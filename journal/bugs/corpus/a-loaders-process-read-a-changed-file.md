# With no manifest, a loader's process read a changed file

**Found by** a tester of the clients.

**How it showed.** After `reshuffle.open`, a row was cut out of a file. The parent raised, and a DataLoader's process got other rows under the same keys.

**Cause.** Each process lists the corpus anew, and had nothing to compare.

**Fix.** The first listing's versions, 8 bytes a file, go along with the object, and a later listing must have them all. One hash of the whole listing would have refused a corpus that had only grown. A later process raises for any changed file, also one that it does not read.

**Test.** `test_without_a_manifest_a_loaders_process_notices_a_change_but_not_growth` in `tests/test_open.py`.
