# A saved dataset trained on its other splits

**Found by** a tester of the clients, in 0.5.0.

**How it showed.** A `DatasetDict` with the splits `train` and `devel` was trained on whole, with no warning.

**Cause.** `dataset_dict.json` was read only for missing and stale folders.

**Fix.** It is a list of splits like any other.

**Tests.** `test_a_saved_dataset_holds_out_all_splits_beside_that_for_training` in `tests/test_corpus_lists.py`.
