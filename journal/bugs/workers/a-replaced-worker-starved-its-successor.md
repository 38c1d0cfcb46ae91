# A replaced worker starved its successor

**How it showed.** A worker froze, another machine took its name, and the old one woke. Samples that took over 0.2 s to cross then never reached the new one. Found by a tester of the core.

**Cause.** The master turned the old one away, but it kept its list of relays and senders. Those keep one link for each name, so the two cut each other off ten times a second.

**Fix.** A worker that is told that its name is taken forgets that list. A master that admits it again sends a new one.

**Cost.** None.

**One that reaches no master** is never told, and epochs then took two to four times as long. Its hello now names the last ballot that listed its process, and a relay or sender
turns it away while a link with a higher one has the name. That holds for 5 s after the link last took something in, and not for good: a dead machine's link stays open,
and a new job with the same settings numbers its ballots from the start. So an idle successor can still be cut off once in 5 s, and dials again at once; it was 50 times.

**Tests.** `a_worker_that_is_turned_away_dials_no_relay_in_the_name_that_it_has_lost`, `a_worker_tells_relays_the_last_ballot_that_listed_its_process`, and the relay's
`a_replaced_worker_does_not_take_its_name_back_again_and_again`. The last replaces an expected failure with a scripted relay, which allowed 29 cuts in 20 s; it allows 3.

**Case.** `replaced_worker_starves_its_successor`.
