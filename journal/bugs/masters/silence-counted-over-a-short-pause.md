# Silence counted over a master's short pause

**Found by** the simulation, in seed 203.

**How it showed.** A master evicted two workers after 1.8 s of silence with a quorum, where `--evict-after` was 2.6 s.

**Cause.** It stood still for 0.9 s, which is too short to count as a pause. It had a quorum before and after, but one of those workers was silent in between.

**Fix.** A gap of over 0.2 s between two decisions does not count if a member has just come back from silence.

**Test.** That seed, in `the_promises_hold_under_every_kind_of_fault`.
