# Ranks that stood apart traded samples

**Found by** a tester of the clients.

**How it showed.** With a batch sampler, another global batch or fewer ranks missed up to 223 of 960 samples. Ranks' own states from an epoch's last step hung, and different checkpoints went unnoticed under `"uneven"`.

**Cause.** A count of steps for each rank depends on the ranks and the global batch, which the state left out. A rank at the end did not know of the others.

**Fix.** `_apart.py` checks both, and lets ranks compare their own states through the group's store.

**Test.** `test_ranks_that_stood_apart_resume_exactly_or_raise`.
