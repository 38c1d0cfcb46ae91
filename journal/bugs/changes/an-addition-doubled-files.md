# An addition doubled files, and brought dropped ones back

**Found by** testers of corpus changes, of formats and of promises, and one who played a user.

**How it showed.** `corpus add` exited with 0 and took files that the job had: from a folder inside or around a source, after a move to a copy, under a master with no `--corpus`, after a file was gzipped or rotated, and when two commands overlapped. A shard that it had once seen empty was never added.

**Cause.** It compared paths alone, and only with sources of the same name or the very same place. The master let an addition of another name overtake it.

**Fix.** `corpus/src/index/overlap/` compares the place with every source. A file is left out if it is the job's by its place, through links; if it is a copy of a shard, read as the job read its own; if it lies in a whole copy of a folder; or if it has only dropped bytes. Each kind but the first gets a warning. A part of a folder, or a tar that seems repacked, is refused until a flag settles it. A needed file that has changed or gone refuses the addition, since its rows may have been merged into new files. Any addition overtakes another, whose command then begins again.

Two simpler rules fail. Contents alone would leave out label files that are alike by chance. Places alone miss a job that runs on a copy, since no record says where it began.

The first fix guessed, and a tester of it showed what that cost. It let a majority of namesakes, a shared link target or one dropped file stand for a copy, and so left out new labels in silence, or refused unrelated datasets for good. Contents that repeat within a source now count for nothing. That tester also showed that a launch refused a once-empty shard after it was added, and that an addition was made again by today's drops. A second tester showed that an inherited `--train-on` settled doubts, that one label passed for a whole folder, and that corrected, grown and one-row shards were misjudged.

All of that matching by contents has given way to [one rule](../../how-an-addition-knows-the-jobs-samples.md). Additions of 0.3.0 are made again by their old rule, and the digest decides.

**Test.** `test_no_file_comes_twice_and_no_dropped_one_returns` in `tests/test_added_copies.py`, and `test_an_addition_that_another_overtakes_is_worked_out_again`, in `tests/test_additions.py`.

**Cost.** `add` resolves the path of each of the job's files. An exact copy of a source can no longer be added; two tests did that by an accident of their seeds, and now have other bytes.
