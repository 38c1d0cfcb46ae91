# Short passes trained on the same batches

**How it showed.** Ten passes of 20 steps with no `set_epoch` trained on 800 samples, of which 80 were distinct.

**Cause.** A pass counted as a repeat only once earlier ones had read half of the epoch.

**Fix.** `EpochLoader` raises as soon as an optimizer steps on batches that it has stepped on before. Where steps are not known, as under a plain
DataLoader, the third pass that is more than a peek raises. Not the second, since a right program may first read some batches for statistics.

**Cost.** A program that reads the start of an epoch three times, beyond a peek, must call `set_epoch` in between.

**Tests.** `test_short_passes_over_the_same_batches_raise_but_one_may_precede_training`.

**Cases.** `trainers/blind_short_passes_repeat_the_same_batches`.
