# A master exited if its disk had no room for its folder

Found by the check of promises.

**How it showed.** In the check of promises (D35, seed 850912), a master that had been wiped restarted on a full disk, and exited with 2. It is promised to wait for room.

**Cause.** It waited for room for its record, but took every failure to make its folder for a bad `--dir`.

**Fix.** The error keeps its kind, and the master waits as a worker does.

**Cost.** None.

**Test.** `test_a_master_waits_for_room_to_make_its_folder` in `tests/test_one_fault.py`.
