# Takedowns were read one by one

**Found by** a tester.

**How it showed.** With 300 takedowns in a store that takes 100 ms for a request, a launch took over 2 minutes.

**Cause.** Each file takes two requests, and so does its note, one after another.

**Fix.** New files and notes are read 16 at a time. Whatever that misses is read as before, so errors are unchanged.

**Test.** `test_takedowns_and_their_notes_are_read_side_by_side`.
