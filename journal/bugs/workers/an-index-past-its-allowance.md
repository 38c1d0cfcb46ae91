# With no spare, the index passed its allowance

Found in the review of 0.1.0.

**How it showed.** With `--spare 0` and uneven samples, a worker's folder outgrew its budget and the allowance for bookkeeping.

**Cause.** Every epoch cut samples into more pieces, and each piece lengthens a record. The excess was taken only from side information, of which there was none.

**Fix.** Between epochs, the worker [puts its samples together again](../../when-the-index-outgrows-its-allowance.md#a-budget-with-nothing-to-pay-with). That page also tells what was tried first.

**Cost.** In such an epoch, trainers wait while the slice is rewritten.

**With long keys and a long slice,** the cuts of one epoch still passed the allowance. So [the slice now gives way until the repack](../../when-the-index-outgrows-its-allowance.md#long-keys-the-slice-gives-way-too).

**Tests.** `test_with_no_spare_the_index_keeps_to_its_allowance` in `tests/test_own_spare.py`, and `a_disk_with_no_spare_stays_within_its_budget_and_allowance`.

**Cases.** `disk/index_passes_its_allowance`.
