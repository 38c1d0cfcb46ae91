# A JSON array passed as one row and many bad ones

**Found by** a tester of stores, in 0.5.0.

**How it showed.** Under `--max-bad-rows 1000`, 499 of an array's 500 objects were left out.

**Cause.** A file was refused only if every line was bad, and an array's last object has no comma.

**Fix.** A file is refused if its first line opens a value that it does not close, and most of its lines are bad. The first line alone was tried, and refused a shard whose first row was merely cut.

**Tests.** `test_the_last_object_of_an_array_is_no_row` in `tests/test_bad_rows.py`.
