# `run` took another job's folder, though its own lay beside it

**How it showed.** Two experiments ran side by side under one `--dir`. Launched again, the second took `run-0`, deleted the first one's record and samples, and began anew.
A link on its line that led elsewhere by then went unnoticed. If the two differed only in their scheme, it went on as the first. Found by a tester of the operator's tools.

**Cause.** A folder was chosen by its last rank alone, and the search ended at the first number that was missing.

**Fix.** All folders are looked at. Those whose job this line could have begun come first, the closest match before the others, and the rank decides among equals.

**Cost.** None.

**Test.** `test_each_of_two_experiments_under_one_dir_finds_its_own_folder_again` in `tests/test_run.py`.

**Case.** `run_takes_the_wrong_folder`, also with `--link`.
