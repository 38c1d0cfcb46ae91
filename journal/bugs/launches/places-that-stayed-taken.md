# Places that stayed taken

**Found by** a tester of launches. No spare replaced a machine whose command had failed and which stayed for its master. And a disk that came back under another rank kept the last replacement out.

**Cause.** One record stood for a machine, a name and a rank.

**Fix.** [They are apart](../../folders-choose-places.md).

**Tests.** `test_a_spare_takes_the_name_of_a_failed_machine_which_keeps_its_master`, `test_a_disk_that_returns_under_another_rank_leaves_a_place_for_the_last_rank`.
