# A question moved the loader

**Found by** a tester.

**How it showed.** A resumed loop tested `n == loader.next_pass_length()` at each batch. It never took its last step, and exited with 0.

**Cause.** Once the last batch was handed out, the call went on to the next epoch and gave that one's length.

**Fix.** It answers for the present pass until the last batch is committed or an epoch is named. An open iterator cannot be the sign, since a prefetcher's has run out.
A loop with no `set_epoch` that leaves its last batch uncommitted could now take that answer for the next pass, so that pass raises if it differs. The call also no longer goes back to the epoch of owed batches.

**Tests.** `tests/test_questions_and_looks.py`.
