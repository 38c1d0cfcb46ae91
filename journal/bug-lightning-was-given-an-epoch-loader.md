# Lightning resumed a bare `EpochLoader` at epoch 0

Found by a tester of the clients. Case: `lightning_given_an_epoch_loader`.

**How it showed.** `trainer.fit(model, EpochLoader(loader))` trained rightly. But a resume from the default checkpoint began the data at epoch 0, so the first shuffles came again and the last never.

**Cause.** Lightning loads a loader's state only in mid-epoch, and not once `estimated_stepping_batches` has been read. It names the epoch only to a sampler, and this loader has none.

**Fix.** When a resumed Trainer first asks for a batch, the loader looks where that Trainer is (`torch/_stock_lightning.py`). At an epoch's start, a loader that has been told nothing goes to that epoch.
If the Trainer's count would end the epoch too soon, or the run an epoch short, `StateMismatch` names our data module, which can mend the count. A sampler of ours would also have moved a loader that Lightning cycles beside a longer one.

**Cost.** Such a resume now raises. `check_reads=False` lets it go on.

**Test.** `test_lightning_may_be_given_an_epoch_loader` in `test_epoch_loader.py`.

## Still open

After `should_stop`, Lightning counts the epoch as done and loads no loader's state, so the rest is missed, as with any DataLoader.
Its total of batches is then short, but so is that of a run whose batch size or `limit_train_batches` has changed, which must not be refused.
The loader gets no state, so it could not find the rest even if it knew: the count of batches names samples only for the saved batch size and machines, which the checkpoint lacks. No fix has been tried.
