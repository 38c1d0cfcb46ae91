# Every new dataset began at epoch 0

Found by a tester of the clients. Case: `loader_made_anew_with_its_dataset`.

**How it showed.** A function made the dataset and its `EpochLoader` anew for each epoch. One optimizer trained on epoch 0's shuffle again and again, and `EpochRepeated` never came.

**Cause.** The check remembered the optimizer by the dataset object.

**Fix.** It also remembers it by job, worker and local rank, once it has stepped on most of epoch 0. Less may be a trial, as for a learning rate.

**Cost.** None.

**Test.** `test_nor_may_a_loader_of_a_new_dataset_but_after_a_trial` in `test_epoch_loader.py`.

## What stayed open then

**A new loader now begins at epoch 0 again only after `set_epoch(0)`,** and raises otherwise (`test_a_new_loader_begins_at_epoch_0_again_only_if_it_is_told_to`).

A program that makes a loader for each stage of several epochs still gets the shuffles from 0 on in each. That is not refused: each of its epochs has every sample once, in another order than the one before.
We tried two fixes. Each passed the bug's test, and broke a program that is right today:

- To raise whenever the same optimizer trains on epoch 0 again. That refused a program which resets its model's weights in place for another run, and keeps its plain SGD. It makes the same calls as a second stage, and must get the same shuffles.
- To go on after the dataset's last whole pass. That program then got other shuffles. And of two stages that each loop over `range(loader.next_epoch, 2)`, the second trained on nothing, in silence.
