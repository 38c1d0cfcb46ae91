# Lightning resumed a bare `EpochLoader` at epoch 0

Found by a tester of the clients. Case: `lightning_given_an_epoch_loader`.

**How it showed.** `trainer.fit(model, EpochLoader(loader))` trained rightly. But a resume from the default checkpoint began the data at epoch 0, so the first shuffles came again and the last never.

**Cause.** Lightning loads a loader's state only in mid-epoch, and not once `estimated_stepping_batches` has been read. It names the epoch only to a sampler, and this loader has none.

**Fix.** When a resumed Trainer first asks for a batch, the loader looks where that Trainer is (`torch/_stock_lightning.py`). At an epoch's start, a loader that has been told nothing goes to that epoch.
If the Trainer's count would end the epoch too soon, or the run an epoch short, `StateMismatch` names our data module, which can mend the count. A sampler of ours would also have moved a loader that Lightning cycles beside a longer one.

**Cost.** Such a resume now raises. `check_reads=False` lets it go on.

**Test.** `test_lightning_may_be_given_an_epoch_loader` in `test_epoch_loader.py`.

## An epoch that a stop cut short

**How it showed.** A resume from a checkpoint after `should_stop` or `max_steps` missed the rest of that epoch, and nothing raised.

**Cause.** Lightning counts the epoch as done, and then loads no loader's state.

**Fix.** It has saved that state, though, and still holds it. If that is this job's and lies within the epoch before, and Lightning's total of batches is not that of whole epochs, `StateMismatch` names our data module.
Neither sign is enough: an epoch whose last batches took no step leaves such a state, and another batch size such a total. The loader cannot go on with the rest, since the Trainer has begun the next epoch.
A program that names the epoch by `set_epoch` is left alone, and so does without the rest. So is one with several loaders, with `limit_train_batches`, or whose hook has ended an epoch by -1.
At first another job's state counted too, and a tester of the fix found a second stage on another corpus refused.

**Cost.** Two more resumes raise, until they call `set_epoch`: one that lifts `limit_train_batches` after an epoch, and one from `ModelCheckpoint` with another number of batches in an epoch, as by another batch size, if the epoch's last batches took no step. Neither had a stop, and both ran before this fix. Both leave samples of that epoch untrained on, and the error names them too. We rely on one more private name of Lightning's.

**Tests.** `test_lightning_with_an_epoch_loader_refuses_to_skip_an_epoch_that_a_stop_cut_short` and the next two. Its first form could not fail, since its only assertion came after a refusal that it suppressed.

## Between epochs, under `max_steps`

**How it showed.** Every resume from a checkpoint of `on_train_epoch_end` raised. A trace of Lightning's calls showed worse: with a validation loader it names the next epoch, takes no batch, and names the one after. The loader then skipped a whole epoch, and nothing raised. Under mixes that loses its samples.

**Cause.** With `max_steps`, Lightning counts every resume as one in mid-epoch, and keeps the finished epoch's count of batches. It also loads the loader's state, which raises if the module never commits.

**Fix.** As Lightning names the epoch, the loader puts its loop into the state that it has without `max_steps` (`torch/_lightning_restart.py`). A state from there with no commit counts as trained on, since Lightning would otherwise not have loaded it.

**Cost.** We rely on more of Lightning's private names.

**Test.** `test_lightning_resumes_at_an_epochs_end_under_max_steps`.
