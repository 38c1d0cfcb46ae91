# Threads looked beyond the last batch

**Found by** a tester.

**How it showed.** The guide's example of `threads` with `collate_buffer` raised `IndexError` near each epoch's end, in a job with readers.

**Cause.** The look ahead asked for the positions of an empty run, which one of the five kinds of share could not answer. No test had drawn those options together.

**Fix.** `View.positions_of` answers it for all kinds.

**Tests.** `test_threads_read_to_the_end_of_any_kind_of_share_in_a_job_with_readers`, `tests/test_drawn_survivors.py`.
