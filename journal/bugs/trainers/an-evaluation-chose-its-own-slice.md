# An evaluation on the training loader chose its own slice

**Found by** a tester of [that fix](lightning-evaluated-on-the-training-loader.md), and the split model's by a reader of it.

| how it showed | cause | fix |
|---|---|---|
| A split model's ranks silently evaluated different batches, behind a wrapper and before any fit. | The loader had no Trainer to tell it the data-parallel rank. | It asks the Trainer that is evaluating. |
| With that fix, a wrapper with a thread aborted the process. | Lightning makes an iterator only to check the loader, and its thread made collective calls. | An iterable is not tried. |
| After a resume with rounds, a validation through a second dataset took training's slice away. | That dataset held none, and asked for the whole epoch. | Once a fit trains, any dataset reads the slice that the process has asked for. |
| After a change of members, the sanity check raised `MembershipMismatch`, as did `validate`. | Both asked for the job's last epoch, which had the old members. | The sanity check reads the epoch that the fit begins with. Outside a fit, the last epoch is redone among the present members. |
| A fit could not resume at a step with a validation. | Lightning makes that iterator while `trainer.training` is true. | It goes by which loop asks. |

**Tests.** `test_lightning_ranks.py`, `test_a_fit_on_the_training_loader_resumes_where_a_validation_is_due` and `test_a_second_training_loader_validates_on_the_rest_that_a_resumed_fit_reads`.
`test_a_fit_may_validate_on_the_training_loader` now expects the sanity check's samples from the fit's first epoch.

**Cost.** The redo after a change of members crosses the link. A sanity check moves the job to the fit's epoch, even if that fit has nothing left to train on.

**Left as they are.** While a Trainer is training, `train_dataloader()` gives any hook the loader with the position, since a program may keep that one for the fit. A pass over it there raises `EpochRepeated`.
`overfit_batches` raises Lightning's `ValueError` on training's own loader too, with no validation. It asks for the same batches in each epoch, which no guide promises.
