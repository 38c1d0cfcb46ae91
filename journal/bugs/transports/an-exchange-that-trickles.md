# An exchange that trickled never counted as stalled

Found in the review of 0.1.0.

**How it showed.** Under `peers --spare 0`, with 4,003 samples of uneven sizes and syncs of 0.1 s, an epoch that takes 3 s with a spare of 0.1 took 25 to 35 s.

**The cause.** A worker frees a sample on its next owner's receipt, which waits for a sync. With no spare, the only room is the difference between slices, so each sync moved a few samples.
The master ends a stall by letting workers give up what they keep for each other, but only if nothing at all moves.

**The fix.** A worker reports that it is cramped while its free room, and what it has on the way, are each under a 32nd of a slice. If all that lack samples are cramped for 2 s, and get less than
an owner must give (4 Mbit/s, or a 64th of `--peer-rate`), that is a stall too. Room only moves between workers, so with a spare of 0.1 one of them is never cramped.

**What it cost.** In such an epoch senders send the samples that are given up before their next owner has them. `GoalProgress` has a new field.

**Test.** `test_an_exchange_does_not_take_a_slow_sync_for_every_few_samples` in `tests/test_peers.py`, which counts syncs.
