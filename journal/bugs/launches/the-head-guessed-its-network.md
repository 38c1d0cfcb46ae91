# A head that began alone gave out an address on the wrong network

A known cost of [an earlier fix](the-head-was-not-found.md).

**How it showed.** An elastic head knew its name as loopback, and its default route led to another network than its peers'. A later machine reached its master, and neither its relay nor its worker.

**Cause.** Those kept the address that the head had guessed.

**Fix.** The first machine to come from elsewhere says at which address it reached the head. If that is another of the head's own, the head starts its worker, sender and relay again with it (`Nodes::move_to`). `--interface` still has the last word.

**Cost.** That one restart, also where the guess would have worked.

**Test.** `test_a_head_that_has_guessed_the_wrong_network_moves_to_that_of_a_later_machine` in tests/test_launch_faults.py.
