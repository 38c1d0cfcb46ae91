# Under PyTorch 2.4, a shuffled half went unseen in the first pass

**How it showed.** With PyTorch 2.4.0 on Python 3.10, a sampler with no length that gave half of a list raised no `DividedTwice` in its first pass. Found by running the tests on the oldest versions that are supported.

**Cause.** The check asks the sampler's iterator how much is left, and took it from a local of `BatchSampler.__iter__`. Without `drop_last`, 2.4 iterates in a plain `for`, and has no such local.

**Fix.** Where there is none, the iterator is taken from the objects that the suspended generator holds.

**Cost.** None.

**Test.** `test_a_shuffled_half_raises_where_batches_are_made_as_in_pytorch_2_4` in `tests/test_read_checks.py`. The test before it was also run under 2.4.0 itself.
