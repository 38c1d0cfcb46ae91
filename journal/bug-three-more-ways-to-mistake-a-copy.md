# Three more ways in which `corpus add` mistook a copy

**Found by** the third tester of [how additions know the job's files](../docs/recipes.md). Each came from a fix for the second tester's finds.

| how it showed | cause | fix |
|---|---|---|
| The advised `--train-on '*'` added every copy, dropped ones too. | One flag lifted the refusal over classes and overrode the search for copies. | `'*'` names no file, and settles no copy. |
| A wholly dropped shard came back once it had grown in a copy. | Any other file under a dropped one's name counted as its correction. | It is in doubt if the two share a sample. |
| New labels were left out if a source needed only one equal label. | All of a source counted as proof, however little that was. | One file proves nothing, so the user is asked. |

**Tests.** The three from `test_a_wholly_dropped_shard_that_has_grown_in_a_copy_is_for_the_user_to_settle` on, in `tests/test_additions.py`.

A fourth tester found that a dropped shard which was cut to one row came back, which is fixed and in the first test. Two finds are open: a shard that has both grown and been gzipped, and two equal labels in place of one.
So four testers in a row have broken the matching by contents, while the matching by place has held. The design to try is one rule: refuse any offered file that shares a sample with the job, until it is named.
