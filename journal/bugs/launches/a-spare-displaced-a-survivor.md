# A spare displaced a survivor

**Found by** a tester of launches. After the head was lost, a waiting spare took the only survivor's place, and dropped samples were trained on again. In a larger launch the relaunch asked for `--replace`.

**Cause.** Places were filled in the order of the calls.

**Fix.** [Folders choose places](../../folders-choose-places.md).

**Tests.** `test_a_spare_leaves_its_place_in_a_relaunch_to_the_survivor`.
