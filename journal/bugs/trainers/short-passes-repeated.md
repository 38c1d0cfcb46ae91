# Short passes trained on the same batches

Found in the review of 0.1.0.

**How it showed.** Ten passes of 20 steps with no `set_epoch` trained on 800 samples, of which 80 were distinct.

**Cause.** A pass counted as a repeat only once earlier ones had read half of the epoch.

**Fix.** `EpochLoader` raises as soon as an optimizer steps on batches that it has stepped on before. Under a plain
DataLoader, a pass raises after two in which an optimizer stepped, which loader processes see by a count in shared memory. One such pass may be a search for the learning rate.
The third pass in a row from one place in the program, with gradients on but no backward pass and no step, raises too, as does the fifth of any kind. Peeks do not count.

At first the third raised, whatever was done with it. That ended a right program, which read some batches for statistics and some for a learning rate. Then only the fifth did, unless steps were seen.
Backward passes part the two: in the right program, the third pass has them.

**Cost.** A hook in each optimizer step. A program that makes four short passes before training, two with steps, or three such idle ones, must call `set_epoch` in between, as the error says.
That is the lesser harm: without the check, a whole run trains on the same few batches with no sign.

**Tests.** `test_short_passes_over_the_same_batches_raise_but_one_may_precede_training`, `test_short_passes_may_precede_training_unless_two_take_steps`.

**Cases.** `trainers/blind_short_passes_repeat_the_same_batches`.
