# A list whose lines ended in carriage returns gave only its first key

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** `takedown` and `--block` exited with 0, and jobs trained on the other keys. It took a second column, and a space in each key.

**Cause.** The file was one line, and the guard against keys after a tab cuts at spaces.

**Fix.** A carriage return inside a line is refused.

**Tests.** `test_a_list_whose_lines_end_in_carriage_returns_is_refused` in `tests/test_key_lists.py`.
