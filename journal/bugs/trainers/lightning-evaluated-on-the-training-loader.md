# Lightning could not evaluate on the training loader

Found by a tester of the clients. Case: `lightning_cannot_test_on_the_training_loader`.

**How it showed.** `trainer.test(model, data.train_dataloader())` raised that `_TrainerLoader` has no attribute `batch_sampler`.

**Cause.** The loader has a `sampler`, through which Lightning names each epoch. An evaluation takes it for a DataLoader then.

**What failed.** With `batch_sampler = None` the evaluation ran, but named its epoch as training does: a resumed run trained on 125 of 202 samples.
A second `EpochLoader` on the same dataset could serve only outside a fit, since it moved training's indices. A tester of training found that it raised before a fit and behind `through`,
and that it took the job to the next epoch, or back to 0. For `train_dataloader()` set up the next fit whoever called it. No later fit was seen to miss or repeat a sample.

**Fix.** Only a Trainer that is training gets the loader with the position. Any other caller gets an `EvaluationLoader`, and an evaluation that is given `trainer.train_dataloader` swaps it for one.
That reads the slice in hand through a copy of the dataset with its own cursor. With no slice, or only a rest that no fit is reading, it asks for the epoch that the job is in.

**Cost.** Discarded samples cross the link again, and each pass starts its loader's processes anew. Within a fit that fetched only an epoch's rest, a validation reads only that rest.
`fit` refuses a loader that was taken outside it. `reshuffle.lightning` replaces `_process_dataloader` in the prediction loop too.

**Tests.** Those with `training_loader` in their names, in `test_lightning.py`. The test of the refusal within a fit gave way to one of the refusal that is left, of a wrapper around `trainer.train_dataloader`.
