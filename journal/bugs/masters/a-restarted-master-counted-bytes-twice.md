# A restarted master counted bytes twice

Found by [a long run](../../a-month-in-minutes.md).

**How it showed.** After a restart, `reshuffle_link_bytes_total` jumped by all that had crossed for the epoch under way.

**Cause.** Relays report running totals for the epoch, which the last process had counted already.

**Fix.** The counter leaves out what each relay first reports to a master that has found the job under way.

**Test.** `test_a_restarted_master_counts_no_byte_that_had_crossed_before` in `tests/test_operators_view.py`.
