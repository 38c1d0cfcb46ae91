# Idle senders kept the cap

**Found by** the simulation.

**How it showed.** Under `peers` with a cap, a sender that had all of a first pass got 80% of it beside two others. Beside 63 it would have got 11% (computed).

**Cause.** Each idle sender kept an eighth of the busiest one's share, for fetches.

**Fix.** While a sender has segments, the idle ones together keep a thirty-second. One that gets a fetch says that it uses its share, and has a whole one within 0.3 s.

**Tests.** `a_sender_that_has_all_of_a_pass_gets_the_whole_cap`, and `idle_senders_together_keep_a_small_part_of_a_stream`.
