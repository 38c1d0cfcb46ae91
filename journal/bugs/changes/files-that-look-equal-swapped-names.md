# Files that looked equal swapped names

**Found by** a tester's random histories. **It is open.**

**How it showed.** Two shards of one size were equal under `--columns`, and one had a row that was down. They swapped names. The hole stayed with the name, or was in both.

**Cause.** The manifest keeps its digest, and a takedown binds ids under that.

**Tried.** `index` can add the new id, but [cannot take the old one back](../../every-manifest-follows-a-takedown.md#limits). To refuse it would need a way on for files that were only touched, which look the same.

**Test,** expected to fail: `test_a_hole_moves_when_files_that_look_equal_swap_names`.
