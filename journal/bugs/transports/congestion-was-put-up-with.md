# Congestion passed for a loss that no cut cures

**How it showed.** `test_senders_back_off_when_a_switch_carries_a_quarter_of_their_rate` had a gain of 2.0 in one run of CI. Workers were named as served by unicast from its first second to its last.
Found by the test suite. That job failed in none of 286 more runs, busy, starved or paused, so we made it harder: `--senders 4 --link 800Mbit`.

**The cause.** A sender whose cuts leave the loss as it was goes back to its full rate, and puts up with that loss for 20 s. One cut to 0.4 was enough for that verdict, judged from 0.7 s after it.
But while another sender still floods the switch, no cut cures anything. The 8 of 24 harder runs with that verdict were the 8 with a gain below 5.
The workers' turn to unicast is a result of the flood, and we left it alone. We have no trace of the run in CI, but its log fits.

The others were late since each cut by the loss of one interval. Repairs hold up the stream, so requests gather in one interval and are few in the next: a sender that lost half cut by 4%.

0.1.0 has both faults. [The exact measure of loss](no-multicast-stalls-the-link.md) seems to have made the verdict commoner, as noise no longer hides that a cut changed nothing.

**The fix.** A cut is at least as deep as the loss of the last two intervals together. And before a sender puts up with a loss that it has not put up with before,
it halves its rate once more, and looks again after 3 s. A sender that floods the switch for longer than that can still mislead it, for 20 s.

| gain of 3 or less | 0.1.0 | before | after |
|---|---|---|---|
| four senders at eight times the switch's rate | 1 of 24 | 6 of 24 | 0 of 96 |
| the test's job | | 0 of 286, least 3.63, five with the verdict | 0 of 192, least 4.26, none with it |

**What it cost.** Where the loss really is incurable, the first trial is longer. At 50 Mbit/s that cost 3 s where ports drop a tenth, and 14 s where multicast reaches nobody. Later trials are as short as they were.

**Tests.** `it_does_so_though_other_senders_hide_its_cuts_for_seconds` and `a_cut_is_as_deep_as_the_loss_though_few_requests_fall_in_the_last_interval` in `crates/node/src/sender/multicast/rate.rs`.

## Two that were left

A tester of the rate found both. They cost only time.

**A short outage.** This is a cost of the fix. If the loss ends while the rate is held down, the cuts seem to have cured it, and the rate climbs back by 5% for every 500 frames.
After 10 to 20 s with no multicast, at 50 Mbit/s and an MTU of 9000, the sender stayed at 3 to 25 Mbit/s for 55 s to over 80 s, in 5 of 5 runs. Before the fix it was back within 5 s.
The hold is counted in such intervals too, so at 10 Mbit/s the first trial is about 75 s longer.

**Loss that wavers.** It was the same before the fix. A cut is kept whenever the loss falls after it, whatever the reason. With 5% and 30% by turns of 2 s, a sender sank from 50 Mbit/s to its floor of 1 Mbit/s, and was back 35 to 50 s after the loss had ended.

**Their fix.** After four cuts that each reach a new low, the rate is doubled every 0.7 s. A full network then lets half as many frames through, and the rate goes back. Otherwise it ends where the
descent began. In the test's model, sixteen kinds of wavering loss now leave a mean of 0.38 to 0.91 of the cap. We chose not to put up with such loss after a climb: if the network had only
just recovered, that would flood it for 20 s the next time.

A hold that ends with no loss is undone at once. And once 1.3 times what was delivered before the cut gets through, the rate rises by the time that an interval took, up to double. To do so from the start would
overshoot a narrow link that is really full, every few seconds. Both were tried only in the model and the simulation, and not with an outage on a bridge.
