# Silent masters were called in turn

**Found by** a tester of the limits.

**How it showed.** With 16 of 20 masters silent, no epoch came for 87 s.

**Cause.** A node gave each listed master 4 s, one after another.

**Fix.** While no master speaks, a node [asks all the others at once](../../waits-that-run-side-by-side.md#masters), and next calls one that has answered.

**Tests.** `silent_masters_cost_one_wait`, in `sim/tests/silent_nodes.rs`.

**Cost.** With three masters or more, a node that has heard none for 2.5 s puts a short question to each of the others every second.
