# Lightning missed the batches whose gradients waited for the next epoch

**How it showed.** Found by a tester of the clients. A module stepped by hand on every fourth of ten batches. A resume from the checkpoint at an epoch's end, or from one before the next step, never trained on the last two.

**Cause.** An epoch whose last batch had been read was taken for over, and the next `set_epoch` dropped the position of the last step.

**Fix.** [As in a loop of one's own](a-resume-cost-an-epoch.md), the position stays at that step and notes the Trainer's epoch. After a resume those batches lead its pass.
To finish the earlier epoch instead would run its last hooks twice, and so step a scheduler twice.

A tester of this fix found three faults. Under the index -1 a module took an extra step, which ran a scheduler out: `training_step` now gets the index that a batch first had.
Behind a wrapper the Trainer's pass was taken for a peek, and ended with those batches. And a module that changes its weights itself kept its position at the start of the run, so the position stays behind only after a step in that epoch.

Another found that a resume validated once more, at that index, which made `EarlyStopping` end a run too soon. No validation now follows a leading batch. And none leads if its gradients were dropped, as Lightning does before it validates.

[The weights now tell](lightning-took-no-step.md) a module that accumulates through a whole epoch from one that changes them itself.

**Cost.** Other hooks get a `batch_idx` below 0 for those batches, so that the rest keep theirs. The resume fetches the earlier epoch again.

**Tests.** `test_lightning_resumes_gradients_that_wait_for_the_next_epoch`, `test_lightning_validates_no_more_often_after_waiting_gradients`, and `lightning_by_hand` in `test_stop_and_resume.py`.

**Cases.** `lightning_manual_accumulation_loses_batches`, `lightning_resume_validates_once_more`.
