# Accelerate's first step did not finish its batch

**Found by** a reader of [loops that could mean two things](../../loops-that-could-mean-two-things.md). A loop took two steps on each batch, never committed, and saved after its very first step. The resume lost the other half of that batch, with no error.

**Cause.** A step commits its batch until a second step on one batch shows otherwise. At the first, such a loop has made just the calls of a plain one.

**Fix.** The save cannot tell them apart, but the resumed loop shows which it is. So the checkpoint notes that it rests on a run's first step, and a second step on the resumed run's first batch raises `PositionUnknown`.
To start where the saving run did costs one step, and loses nothing. `untrained=0` goes on. The note is beside the loaders' states, where earlier releases do not look.

| other design | why not |
|---|---|
| Mark the checkpoint once the saving run takes its second step | A run that saves on a signal never takes it. |
| Let `untrained=1` give the batch again | A plain loop that has kept that argument from an earlier resume would repeat a batch. |
| Raise at any later batch with several steps, or though the resumed loop commits | A plain stage may lead to one with several steps, and its checkpoint is right. |

**Left.** If only some batches have several steps, a save within the first of those is a plain loop's, and so is all that the resumed loop does. No fix is possible.

**Later.** A tester of this fix lost 4 of 96 samples in three ways. A resumed run that saved again before its first step dropped the note, and now keeps it.
A checkpoint of 0.3.0 and the loader's own `state_dict()` have no note. A missing note now means that the state may be from a first step, so the same refusal follows.

**Tests.** `test_a_first_steps_checkpoint_is_still_refused_once_it_is_saved_again`, `test_a_loop_with_several_steps_a_batch_refuses_the_checkpoint_of_its_first`, and for the right programs `test_the_checkpoint_of_a_plain_first_step_resumes`.
