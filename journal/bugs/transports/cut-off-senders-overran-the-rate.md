# Senders that lost the master overran the rate

Found by a tester of transports: 40 Mbit/s for 10 s under a cap of 24, with two of three senders cut off from the master.

**Cause.** The master gave their shares to the third, and they went on with the segments that they had.

**Fix.** A sender with a share of `--rate` drops its stream when it gives its master up. That is after 4 s of silence, and the master drops it after 3, so the master holds the share back for the difference.

**Test.** `a_sender_that_loses_its_master_gives_up_its_share_of_the_rate` and `a_share_that_is_held_goes_to_the_others_only_afterwards`.

**Cost.** While a master restarts, capped senders no longer finish the segments in hand.
