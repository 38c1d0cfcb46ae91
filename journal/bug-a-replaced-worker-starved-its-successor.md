# A replaced worker starved its successor

**How it showed.** A worker froze, another machine took its name, and the old one woke. Samples that took over 0.2 s to cross then never reached the new one. Found by a tester of the core.

**Cause.** The master turned the old one away, but it kept its list of relays and senders. Those keep one link for each name, so the two cut each other off ten times a second.

**Fix.** A worker that is told that its name is taken forgets that list. A master that admits it again sends a new one.

**Cost.** None.

**Still open.** An old process that reaches the relays or senders but no master is never told. Epochs then took two to four times as long, and none hung. A hello does not say which process is the name's;
to have the master tell the relays is left to try.

**Test.** `a_worker_that_is_turned_away_dials_no_relay_in_the_name_that_it_has_lost`.

**Case.** `replaced_worker_starves_its_successor`.
