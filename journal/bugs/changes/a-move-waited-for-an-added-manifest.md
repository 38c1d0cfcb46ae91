# A move waited for an added manifest that had moved

**Found by** a tester's random lives, before any release had moves.

**How it showed.** A job on a link had an addition and a takedown. Its manifest was moved with all of its files. New machines with `--moved-from LINK` waited, and asked for a file that was there.

**Cause.** The takedown also lies beside the link. To compare it, the added manifest was sought only at the former places.

**Fix.** The former places' takedowns also find manifests at the new place. They go by digest, so any copy will do.

**Test.** `test_new_machines_move_from_a_link_whose_target_has_moved_with_an_added_source`.
