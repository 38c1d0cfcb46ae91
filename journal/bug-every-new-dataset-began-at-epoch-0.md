# Every new dataset began at epoch 0

Found by a tester of the clients. Case: `loader_made_anew_with_its_dataset`.

**How it showed.** A function made the dataset and its `EpochLoader` anew for each epoch. One optimizer trained on epoch 0's shuffle again and again, and `EpochRepeated` never came.

**Cause.** The check remembered the optimizer by the dataset object.

**Fix.** It also remembers it by job, worker and local rank, once it has stepped on most of epoch 0. Less may be a trial, as for a learning rate.

**Cost.** None.

**Test.** `test_nor_may_a_loader_of_a_new_dataset_but_after_a_trial` in `test_epoch_loader.py`.

## Still open

A program that makes a loader for each stage of several epochs still gets the shuffles from 0 on in each. That is not refused: each of its epochs has every sample once, in another order than the one before.
To raise would end it at its second stage, perhaps days in. To go on from the last loader's epoch would change what a loop from `next_epoch` runs. Neither has been tried.
