# Automatic additions were an operator's

**Found by** a tester on separate machines.

**How it showed.** The events said "an operator added" of machines that had returned by themselves.

**Cause.** `run` asks for those as an operator does, and the master named every request alike.

**Fix.** It names `reshuffle run` for them. The removal of a broken machine that has left is still called an operator's, since it is the very same request.

**Test.** `only_an_operators_addition_is_recorded_as_that`.
