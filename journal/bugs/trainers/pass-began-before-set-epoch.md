# A pass that began before `set_epoch` mixed two epochs

Found in the review of 0.1.0.

**How it showed.** With loader processes, an iterator made before `set_epoch`, or one over a sampler that never ends, gave batches of the old epoch in
place of the new one's first.

**Cause.** The processes had read ahead, and the checks began a new count at `set_epoch`.

**Fix.** Those batches are already in the loader's queue, so the right ones cannot be given. A loader's process now raises if one pass meets a second
epoch or start. PyTorch drops the errors of an abandoned pass, so only one that goes on sees it.

**Cost.** Loaders such as timm's `MultiEpochsDataLoader` now raise. `persistent_workers=True` does their job.

**Tests.** `test_a_pass_that_has_read_ahead_raises_after_set_epoch`.

**Cases.** `trainers/iterator_made_before_set_epoch_mixes_epochs`, `trainers/blind_endless_sampler_reads_the_old_epoch`.
