# Held-out data was trained on

Found in the review of 0.1.0.

**How it showed.** C4's validation files and `Test/` folders became training samples with no word. `val/` got a warning, but only from whichever
command indexed first. So did a mistyped `--exclude`.

**Cause.** Only a name's first word was read, the outcome was a warning, and a cached manifest skipped it.

**Fix.** `index/held_out.rs` reads all the words of a name and refuses, until `--validation`, `--exclude` or `--train-on` names the files. A refused
corpus leaves no manifest, and `--train-on` is a setting like the others, so the cache cannot change the verdict. An `--exclude` that matches nothing
is refused too, unless a manifest shows that it once matched: a job cannot drop the flag. Jobs of 0.1.0 are provided for once, for all fixes of the
corpus. A manifest's version says by which rules it was made, and `--corpus-rules 0.1.0` selects the old ones. The rules are no part of a job's id, so
a corpus that reads as before is the same job with no flag. A manifest under other rules is replaced only if samples and classes prove the same.

**Cost.** Every corpus is indexed once more. The test goes by names: a split called `B` is missed, and a tree with both `train.py` and `test.py` needs
`--train-on '*'`.

**Tests.** `test_held_out_data_is_refused_until_the_user_says_what_it_is_for` and `test_an_exclusion_that_matches_nothing_is_refused_unless_its_job_has_begun` in test_selection.py, the
layouts in `held_out.rs`, and the last two of test_stored_state.py, whose ids come from 0.1.0 itself.

**Found later.** `training_data/val.jsonl` was trained on, since the first plain name in a path decided. That is right only above classes, and rows have none.
`held_out/`, `validate/`, `minival/`, and a `valid.jsonl` beside `corpus.jsonl` passed too. They are among the layouts in `held_out.rs`.

**Cases.** `corpus/held_out_is_trained_on`.
