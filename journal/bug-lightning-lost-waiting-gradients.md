# Lightning missed the batches whose gradients waited for the next epoch

**How it showed.** Found by a tester of the clients. A module stepped by hand on every fourth of ten batches. A resume from the checkpoint at an epoch's end, or from one before the next step, never trained on the last two.

**Cause.** An epoch whose last batch had been read was taken for over, and the next `set_epoch` dropped the position of the last step.

**Fix.** [As in a loop of one's own](bug-a-resume-cost-an-epoch.md), the position stays at that step and notes the Trainer's epoch. After a resume those batches lead its pass.
To finish the earlier epoch instead would run its last hooks twice, and so step a scheduler twice.

**Cost.** Those batches have a `batch_idx` below 0, so that the others keep theirs. A validation that goes by that number runs once more. The resume fetches the earlier epoch again.

**Tests.** `test_lightning_resumes_gradients_that_wait_for_the_next_epoch`, and `lightning_by_hand` in `test_stop_and_resume.py`.

**Cases.** `lightning_manual_accumulation_loses_batches`.
