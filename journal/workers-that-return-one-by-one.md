# Workers that return one by one

A mixture that is [resumed on new disks under its old master](bugs/transports/repeats-crossed-the-link-many-times.md) cost 1.1 to 1.25 passes.

**Cause.** The master begins afresh once most workers are back with other disks. By then, each of those has asked for what its coming slice lacks: five of eight had asked for 0.57 passes.
The new stream brings the same samples, but the fetches were not taken back. Senders answered them beside it, so they showed in that epoch and the next two.

**Tried:** a worker makes no fetch in its first 2 s. Below are the passes of the resumed rest and the two epochs after it, with abandoned bytes, in one run each.

| | workers return | as it is | with the wait |
|---|---|---|---|
| `relay` | within 0.15 s | 1.31, 1.14, 0.49 | 1.12, 0.99, 0.26 |
| `peers` | within 0.15 s | 1.18, 0.05, 0 | 1.01, 0, 0 |
| `relay` | 1 s apart | 2.85, 0.20, 0.26 | 2.62, 0.21, 0.26 |
| `peers` | 1 s apart | 2.09, 0, 0 | 2.05, 0, 0 |

In the last two rows, all but 0.7 passes or so went before trainers asked for the rest, and count as abandoned.

So the wait helps only if all return within it, and machines do not. It was taken out. To wait until the others are back would stall the trainers of one replaced machine for as long as those are down.

## Fetches are taken back

When the master turns to another goal, a worker withdraws those samples of its open fetches that the new plan leaves to the stream, or does not want. The message for that was there already, for samples that have come.
It keeps what is pinned. It keeps all after a release and in rounds, where what trainers lack is not pinned yet. A fetch that was cut short does not count as one that failed.

| `relay`, less abandoned bytes | runs | the rest | the next epoch |
|---|---|---|---|
| before | 4 | 1.17 to 1.18 | 1.06 to 1.10 |
| only what the stream will bring | 9 | 1.03 to 1.05, and twice 1.19 | 0.99 to 1.00 |
| also what is not wanted | 16 | 1.03 to 1.07 | 0.99 |

Under `peers` the case passed before this too. With workers 1 s apart, the whole cost fell only from 2.86 to 2.80, since most of it has crossed before the master begins afresh.

**What is left.** Six of those 16 runs were over 1.05. By the code, that is what senders have handed to the relay by the time that a worker has its new plan. A relay can take back only a stream.

**Test.** `a_turn_to_another_goal_withdraws_what_no_longer_needs_a_fetch`.

**Expected failure.** `tests/bugs/disk/a_resumed_mixture_on_new_disks_costs_over_a_pass.py`.
