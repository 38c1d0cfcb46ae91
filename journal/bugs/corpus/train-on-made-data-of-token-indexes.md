# `--train-on` made data of token files' indexes

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** `--train-on test` on a folder of Megatron files was refused, since its `.idx` was "a file of another kind".

**Cause.** Any glob that matched an index made it data, even one that only named its folder.

**Fix.** An index is data only if the glob would not match it under the ending `.bin` too.

**Test.** `test_training_on_a_folder_of_tokens_does_not_make_data_of_their_indexes` in `tests/test_corpus_checks.py`.
