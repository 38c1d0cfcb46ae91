# Under `drop_last` a finished epoch came again

**Found by** a tester of the known limits.

**How it showed.** The guide's loop stepped its scheduler four times in three epochs.

**Cause.** The samples that `drop_last` leaves out counted as owed.

**Fix.** `resume_at` moves on after the last full batch. A loop that then reads the rest by hand raises.

**Test.** `test_under_drop_last_the_last_full_batch_ends_an_epoch`.
