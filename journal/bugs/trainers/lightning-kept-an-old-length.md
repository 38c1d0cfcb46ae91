# Lightning kept an epoch's old length

**Found by** a tester of the clients, and two others.

**How it showed.** After `corpus add`, 240 of 480 samples never reached the weights, and validation never ran again. Shorter epochs, a bare `EpochLoader`, and a longer epoch behind owed batches went wrong too.

**Cause.** Lightning derives its limits, its count of batches and its point of validation from one `len`. We updated only some, and only for our data module.

**Fix.** `pass_on_length` works all of them out again. Slices also tell the length of the next epoch, for a pass that owed batches lead.

**Test.** `test_epoch_lengths.py`.
