# Three more ways in which `corpus add` mistook a copy

**Found by** the third tester of [how additions know the job's files](../../../docs/recipes.md). Each came from a fix for the second tester's finds.

| how it showed | cause | fix |
|---|---|---|
| The advised `--train-on '*'` added every copy, dropped ones too. | One flag lifted the refusal over classes and overrode the search for copies. | `'*'` names no file, and settles no copy. |
| A wholly dropped shard came back once it had grown in a copy. | Any other file under a dropped one's name counted as its correction. | It is in doubt if the two share a sample. |
| New labels were left out if a source needed only one equal label. | All of a source counted as proof, however little that was. | One file proves nothing, so the user is asked. |

**Tests.** Now in `tests/test_added_copies.py`.

A fourth tester found that a dropped shard which was cut to one row came back, which is fixed and in the first test. Two finds were left: a shard that has both grown and been gzipped, and two equal labels in place of one.
So four testers in a row have broken the matching by contents, while the matching by place has held. It has given way to [one rule](../../how-an-addition-knows-the-jobs-samples.md).
