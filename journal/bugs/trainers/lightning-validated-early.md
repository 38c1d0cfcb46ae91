# Lightning validated early after a resume

Found by a tester of [the fix for waiting gradients](lightning-lost-waiting-gradients.md). Case: `lightning_validation_cadence`.

**How it showed.** With `check_val_every_n_epoch=None`, every validation after a resume came as many batches early as had been waiting for a step.

**Cause.** Lightning then goes by its total of batches. A resume set its count within the epoch back, and not the total.

**Fix.** Both move together, if an epoch has as many batches as it had. A checkpoint's `loops` now says how many. With another number the total counts other batches anyway, and is left as it is.

**Cost.** One more key in a checkpoint. A resume from one that lacks it leaves the total too.

**Tests.** `test_lightning_validates_after_the_same_batches_when_it_counts_across_epochs` and `test_lightnings_total_counts_a_batch_once_that_a_resume_reads_again` in `test_epoch_loader.py`.
