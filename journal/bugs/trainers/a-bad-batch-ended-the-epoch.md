# A loop that passed over a bad batch lost the rest of its epoch

Found by a tester of the clients. Case: `skipped_bad_batch_ends_the_epoch`.

**How it showed.** A transform raised on a corrupt image, and the loop caught that at `next` and went on, as a DataLoader allows. An `EpochLoader` then said that the epoch was over: 32 of 40 samples were never trained on, with no sign.

**Cause.** Its iterator was a generator, which an exception ends. So were Accelerate's loaders, and a replica's broadcast, which also left the other ranks waiting.

**Fix.** A batch's error travels through the generators as a value, to every rank of a replica, and a small iterator raises it. A position passes over the batch once the loop has gone on, so a run that the error ends still resumes at it.
The pass counts it at once. At first it did so only at the next `next`, which a loop that counts its batches never makes after the last (`counted_loop_with_a_bad_last_batch`, found by a tester of this fix).
After any other error, such as a DataLoader's timeout or Ctrl-C, the pass raises whenever it is asked for more.

**Cost.** The iterators are no longer generators. They still have `close`.

**Tests.** `test_a_loop_may_pass_over_batches_that_raise` and the five after it, in `test_epoch_loader.py`.
