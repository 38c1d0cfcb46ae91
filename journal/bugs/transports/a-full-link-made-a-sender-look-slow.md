# A full link made a sender look slow

**Found by** the simulation.

**How it showed.** With several senders and no fault, a first epoch took up to 14% more bytes.

**Cause.** The stream filled one sender's window, so its fetches waited. The relay took them for late, and had them repeated at another sender, over the same full link.

**Fix.** The time for which a sender has bursts waiting at the relay does not count towards a fetch's age. It still counts in the choice of a sender for the next.

**Test.** `a_fetch_that_waits_only_for_the_link_is_not_repeated_at_another_sender`.
