# Without multicast the rate fell to 1 Mbit/s

Found in the review of 0.1.0. Case: `transports/no_multicast_stalls_the_link`.

**How it showed.** Where multicast reached nobody, the sender cut any `--rate` to 1 Mbit/s and stayed there.

**The cause.** A sender cuts its rate on trial, and goes back if the loss stays the same. It measured loss as the frames asked for in an interval over those announced in it.
These are not the same frames, so the measure is noisy, and near total loss no noise was allowed for. Each cut thus seemed to have changed something, and was kept.

**The fix.** A trial compares the frames asked for with those that the requests have passed, which is exact however late or bunched requests come. It allows for chance too.
A cut after which the loss is no lower is never the rate to go back to. Under congestion a cut raises the share that arrives, and is kept as before.

**What it cost.** Nothing new. Such loss is still put to the test every 20 s, so the link carried 45 of its 50 Mbit/s.

**What looked like another bug.** With no multicast and a `--rate` of ten times the ports', a first epoch cost 3.7 passes. The rate has no part in that. Four workers cost 3.48 passes at the ports' rate and 3.53 at ten times it,
and twelve 3.90 and 3.95. The stream goes out once, unheard, and then each worker is sent its slice and a spare of 2 by unicast.

**Tests.** `loss_of_all_or_most_slows_nobody_though_requests_come_in_bunches` in `crates/node/src/sender/multicast/rate.rs`, which also has congestion with the same loss,
and `near_total_loss_a_change_that_chance_explains_is_no_difference` there.
