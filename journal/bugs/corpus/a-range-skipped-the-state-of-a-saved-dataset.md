# A range skipped the state of a saved dataset

**Found by** a reader of the checks of MDS shards.

**How it showed.** A range of `data-*-of-00002.arrow` passed, though a later `save_to_disk` had replaced them with three shards.

**Cause.** Only a listing found `state.json`.

**Fix.** `vetting/saved_states.rs` asks for it beside shards that are named as `save_to_disk` names them. One that it lacks is a doubt, so no slices change, and a job that has begun goes on.

**Test.** `test_arrow_shards_of_a_range_are_held_to_the_state_beside_them`, in `tests/test_described_shards.py`.
