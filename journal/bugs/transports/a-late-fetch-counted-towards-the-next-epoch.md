# A late fetch counted towards the next epoch

**Found by** the simulation, in seeds 627062700080, 627062700212 and 627062700258.

**How it showed.** An epoch's figures lacked a sample or two that had been fetched for it, and the next epoch's had them. The sum was right.

**Cause.** A relay counted a burst as it crossed the link. The stream can bring a sample whose fetch still waits there, so the release can come first.

**Fix.** The answer to a fetch or a repair counts towards the release that was coming when it reached the relay. One that is between the sender and the relay just then still counts towards the next.

**Tests.** `a_fetch_that_crosses_after_a_release_counts_towards_it_if_it_was_waiting_by_then`, and those seeds in `a_fetch_that_waits_for_the_link_at_a_release_counts_towards_that_release`.
