# A sender whose bursts waited was taken for dead

**Found by** the author of [running on](../../running-on.md), in a simulated job with 3 senders at 300 kbit/s and no fault. A relay hung up on a sound sender, whose bursts then crossed twice.

**Cause.** A relay hangs up after 3 s of silence, and a sender pinged only a relay that had itself been quiet. While its bursts crossed one by one, the sender kept hearing of them, and had nothing to say.

**Fix.** A sender that hears news from a relay answers with a ping, if it has sent that relay nothing for 1.5 s.

**Test.** `a_sender_whose_bursts_take_long_to_cross_does_not_fall_silent` in `crates/sender/src/relay_transport.rs`. The job that first showed it was not run again.
