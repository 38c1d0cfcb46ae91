# A takedown of dropped samples voided checkpoints in a branch

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** A job dropped 200 samples, and those were later taken down with 10 more. No branch could load a checkpoint from between the two, and the advice could not be followed.

**Cause.** The check used only a stamp's 128 witnesses, though the stamp lists all of its drops.

**Fix.** It uses the list. A state lists no more than 12 kB of old drops. Beyond that it still has only witnesses and a sum, and the error names `RESHUFFLE_AS_SAVED=1`.

**Tests.** `test_dropped_samples_may_be_taken_down_with_others` in `tests/test_branches.py`.
