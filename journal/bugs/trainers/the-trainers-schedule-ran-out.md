# The Trainer's schedule ran out

**Found by** a tester of the clients.

**How it showed.** After an addition the last epoch had a learning rate of 0. After a large drop, training ended at step 60 of 120.

**Cause.** We raised `max_steps` but not the schedule, and allowed only twice the expected epochs.

**Fix.** Each epoch fits both to its length. With `max_steps` the epochs have no cap.

**Test.** `test_epoch_lengths.py`.
