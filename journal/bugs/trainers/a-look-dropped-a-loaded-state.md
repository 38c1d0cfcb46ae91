# A look at another epoch dropped a loaded state

**Found by** a tester's reading of the code.

**How it showed.** A program loads a `Dataset`'s state from within epoch 1, calls `set_epoch(0)`, looks at a sample, and calls `set_epoch(1)`. That epoch was then whole, so 40 samples came twice.

**Cause.** A state holds until another epoch is named, since a program may go back.

**Fix.** That last `set_epoch` raises `PositionUnknown`, unless some epoch has been read for more than a peek since the load. The program answers by loading the state again, or `{}`.
We did not keep the state. A program that loads one, starts over, and ends each epoch after a batch or two makes the same calls, and would miss samples. Each rank goes by its own reads, so ranks could also have resumed differently. With a refusal, neither is silent.

**Cost.** That program must now load `{}`. No guide has one. A look at over 3 batches, or over 12 samples by hand, counts as starting over, and so does any under `check_reads=False`.

**Tests.** `test_a_look_at_an_earlier_epoch_does_not_drop_a_datasets_loaded_state_in_silence`, `test_a_dataset_may_load_a_state_and_start_over`.
