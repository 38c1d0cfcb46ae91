# A sender that drained its queues was taken for slow

**Found by** a measurement of [more automatic senders](../../more-automatic-senders.md), where it was not traced.

**How it showed.** Sixteen machines with equal ports of 50 Mbit/s read their store 1.19 times, and ten senders were called slow. Once reads from the store counted as progress, it was still 1.05 and 1.13 times.

**Cause.** At the verdict, such a sender had read its whole share, and had put nearly all of it into its queues to the workers. The master counted bytes as they entered those, so it saw none for seconds while the port was full.

**Fix.** What workers acknowledge counts as progress too. We did not excuse every wait for the link, since a sender whose own port is slow must still lose its part.

| on four busy cores | passes | seconds to epoch 0 |
|---|---|---|
| after, six runs | 1.031, and five times 1.000 | 21, 22, 23, 23, 25 and 38 |
| before, three runs | 1.047 to 1.187 | 21 to 23 |

The run of 38 s was beside a build, and was not traced.

**Test.** `a_sender_that_drains_its_queues_is_slow_only_if_its_port_is`.

**Not reproduced.** A start on ports of 3 Mbit/s once stood at 66% after 240 s. Four machines with 8 MB each took 54 to 76 s before these fixes, and 54 and 55 s with the reads counted, where each port needs about 37. The earlier try's corpus may only have been too large for its time.
