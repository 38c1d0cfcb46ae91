# The head was not found

Found in the review of 0.1.0.

**How it showed.** Launches timed out if the head's name had moved, if it was named `localhost`, if its port came free only later, or after a short silence
during indexing. A head that began alone, and knew its name as loopback, could not be joined.

**Cause.** The name was looked up once and the port tried once. Silence overwrote what was awaited. A loopback address was corrected only by machines that were
there at the start.

**Fix.** While the head is silent both are tried again (`launch/meeting.rs`). With credentials it listens on all addresses, and an elastic one takes the address
of its default route, or of `--interface`.

**Cost.** On a head with several networks that address is a guess. Later machines dial the master as they dial the head, but its relay and its worker at the
guess.

**Tests.** `test_a_head_*`, `test_a_launch_that_is_typed_while_the_last_one_stops_gets_a_head` and
`test_a_short_silence_of_the_head_does_not_cut_a_long_indexing_short` in tests/test_launch_faults.py.

**Cases.** `launch/lone_head_binds_loopback`, `launch/head_calls_itself_localhost`, `launch/head_name_is_looked_up_once`, `launch/nobody_becomes_the_head`,
`launch/blip_while_indexing`.
