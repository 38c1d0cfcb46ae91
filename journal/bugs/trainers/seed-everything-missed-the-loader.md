# `seed_everything` missed the loader

**Found by** a tester.

**How it showed.** With `seed_everything(workers=True)`, the loader's processes had the same seeds on all ranks.

**Cause.** Lightning sets `worker_init_fn` only on a loader that has one, and ours hides the DataLoader.

**Fix.** The data module's loader calls Lightning's own function on it.

**Tests.** `test_seed_everything_reaches_the_loaders_processes`.
