# `dropped_keys` omitted a sample

Found by a tester of split models. 0.3.0 has it too.

**How it showed.** With `--rounds 2` and `tail="drop"`, a resume after a drop left out 9 samples and named 8.

**Cause.** A sample had filled a hole before the resume, and was then dropped. Its cell now gave the next sample's position, which so counted as read.

**Fix.** A cell that has no sample fills nothing.

**Test.** `test_dropped_keys_names_the_neighbour_of_a_filler_that_was_dropped`.
