# A split model's first batches counted as no training

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** A replica on two machines saved after its epoch's first batch, under `tail="drop"`. After a drop of 8 trained samples, the resume lost 8 others. An addition to that epoch went unnoticed too.

**Cause.** The dataset's count covers whole rounds of turns, so it was 0, and the epoch was laid out anew. Fillers landed in the batch that the resume skips.

**Fix.** The loader tells the dataset that the round has begun. It knows that from `turn`, so this holds for earlier states too. With `--rounds`, a resume at step 0 now keeps its state.

**Tests.** `test_a_drop_moves_no_other_sample_of_a_state_from_the_first_round` and `test_an_addition_to_its_epoch_refuses_a_state_from_the_first_round`.
