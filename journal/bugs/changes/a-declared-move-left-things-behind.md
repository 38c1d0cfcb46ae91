# A declared move left a takedown or a drop behind

[Random lives of a manifest](../../random-lives-of-a-manifest.md) found three ways past [the rule for moves](../../the-place-is-in-the-record.md).

| how it showed | cause | fix |
|---|---|---|
| New machines moved to a stale copy, and trained on a taken-down row | Only a record's `home` was asked | With none, the place of `--moved-from` is |
| A drop that other machines had confirmed came back after a move | Only takedowns were compared | So are the job's change files |
| A line forgot `--manifest` after a shard had changed. It was told to give `--new-job`, and that job had no takedowns | The corpus was checked before the master could name the home | `run` and `up` name the home first |

A fourth showed when a test of these refusals was made exact. A former place that served its manifest, and denied a takedown, counted as gone after 30 s. Now that move is refused (`test_a_former_place_that_serves_its_manifest_is_not_gone`).

Tests: `test_new_machines_move_only_with_the_takedowns`, `test_a_job_moves_only_with_the_drops_that_other_machines_have_made` and the two of a forgotten manifest in `tests/test_moves.py`, and the three lives in `tests/test_lives_of_a_manifest.py`.
