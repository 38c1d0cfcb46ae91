# With readers, no one length fits every epoch

Found by a reader of the guides' promises. Still open.

**How it shows.** docs/pytorch.md promises `len(dataset)` before the first epoch. With readers, a `batch_size` and `tail="drop"`, that is only an upper bound, so a schedule made from it ends before its last rate.
With 240 samples, 8 readers and 30 drops it was 240, and epochs 0 to 5 then had 192, 184, 192, 192, 184 and 200.

**Cause.** An epoch ends when the reader with the most holes runs out, and each shuffle deals the holes anew.

**Why no answer is right.** Before `set_epoch`, a program that will begin at epoch 0 and one that will begin at epoch 1 have made the same calls, and need 192 and 184. So the epochs themselves would have to be equal:

- An epoch cannot be longer, since `"drop"` repeats no sample, and a reader that has run out has no other.
- To cut all to a length that any shuffle allows, assume that one reader gets every hole. Each drop then costs a whole step, and the job above would have none left.

A later drop or addition would change the length again.

**What holds.** `len` is exact once the epoch is set, and [Lightning](lightning-kept-an-old-length.md) and the Trainer follow it. Under `"pad"`, holes do not change it.

**Test.** `test_with_readers_the_length_under_drop_is_known_before_the_first_epoch`, an expected failure.
