# Lightning could not evaluate on the training loader

Found by a tester of the clients. Case: `lightning_cannot_test_on_the_training_loader`.

**How it showed.** `trainer.test(model, data.train_dataloader())` raised that `_TrainerLoader` has no attribute `batch_sampler`.

**Cause.** The loader has a `sampler`, through which Lightning names each epoch. An evaluation takes it for a DataLoader then.

**Fix.** Only of the error, which now says why and what to do. It is still an `AttributeError` too, since training asks for that attribute with a default.
A program may still set the attribute, as one did to evaluate after its last epoch; a tester of the fix found that refused. Any earlier, that moves the position, as below.

**Cost.** None.

**Outside a fit** it now works: the evaluation gets an `EpochLoader` of its own, for the whole present epoch. The next fit finds that the dataset has moved, and opens its own place again.

**Tests.** Those with `training_loader` in their names, in `test_lightning.py`.

## Still open

Within a fit, training's iterator is open on the same dataset, so a second loader would move its indices, and Lightning names the evaluation's epoch too.
We tried `batch_sampler = None`. The evaluation then ran, but it named its epoch as training does. After three steps, an evaluation and a checkpoint, the resumed run had trained on 125 of 202 samples, and nothing raised.
A pass of its own would need an epoch of its own, and a worker serves one at a time. Its metric would also count what `pad` repeats, or lack what `drop` leaves out.
