# `status` named the wrong epoch under an offset

Found by a tester of plain use. Case: `status_waits_for_the_wrong_epoch_under_an_offset`.

**How it showed.** With `--epoch-offset 30` it waited for trainers to ask for epoch 32, and not 2.

**Cause.** The offset was taken off the numbers, and not off the text.

**Fix.** It is taken off both.

**Test.** `test_status_names_the_awaited_epoch_as_trainers_count` in `tests/test_operators_view.py`.
