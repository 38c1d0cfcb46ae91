# `overfit_batches` gave no advice

**Found by** a tester of [evaluations on the training loader](an-evaluation-chose-its-own-slice.md). Lightning raised that the loader "needs to subclass `torch.utils.data.DataLoader`". It does so under 0.3.0 too.

**Cause.** It makes each loader anew with a sequential sampler, so as to get the same batches in each epoch. Ours is no DataLoader, and its order comes from the job.

**Fix.** The error now says how to overfit: on the batches of a `peek`. It is raised only where Lightning's was.
To pass for sequential would have given other batches in each epoch, with no sign. To make the flag work takes a fit that stays in one epoch and has no position. That is a new mode, and was not tried.

**Test.** `test_lightning_says_how_to_overfit`, which follows the advice.
