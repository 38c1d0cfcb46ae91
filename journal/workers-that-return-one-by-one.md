# Workers that return one by one

A mixture that is [resumed on new disks under its old master](bugs/transports/repeats-crossed-the-link-many-times.md) costs 1.1 to 1.25 passes.

**Cause.** The master begins afresh once most workers are back with other disks. By then, each of those has asked for what its coming slice lacks: five of eight had asked for 0.57 passes.
The new stream brings the same samples, but the fetches are not taken back. Senders answer them beside it, so they show in that epoch and the next two.

**Tried:** a worker makes no fetch in its first 2 s. Below are the passes of the resumed rest and the two epochs after it, with abandoned bytes, in one run each.

| | workers return | as it is | with the wait |
|---|---|---|---|
| `relay` | within 0.15 s | 1.31, 1.14, 0.49 | 1.12, 0.99, 0.26 |
| `peers` | within 0.15 s | 1.18, 0.05, 0 | 1.01, 0, 0 |
| `relay` | 1 s apart | 2.85, 0.20, 0.26 | 2.62, 0.21, 0.26 |
| `peers` | 1 s apart | 2.09, 0, 0 | 2.05, 0, 0 |

In the last two rows, all but 0.7 passes or so went before trainers asked for the rest, and count as abandoned.

So the wait helps only if all return within it, and machines do not. It was taken out. To wait until the others are back would stall the trainers of one replaced machine for as long as those are down.

**Expected failure.** `tests/bugs/disk/a_resumed_mixture_on_new_disks_costs_over_a_pass.py`.
