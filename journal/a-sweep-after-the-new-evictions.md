# A sweep after the new evictions

## The model

86b5540b had lowered the bounds of the deep search. All five former bounds were run again, with today's 25 cases: no fork in 275 million states.

## The simulation

97,000 new seeds ran with the judges unchanged: up to 5,000 in each of 20 ranges, from 800,000 into each. The first 37,000 ran at 003e8653, and the rest at b41f43c4. **20 failed.**

| seeds | what happened | cause | fix |
|---|---|---|---|
| 7390800110 | an order in an old term | The product: [our bound on a sender's term](bug-a-relays-term-ended-recovery.md). | b41f43c4 |
| 18, such as 302140800342 and 500140800721 | an eviction leaves a disk that cannot hold a slice | The judge wanted room for a whole slice, but a job with rounds [must evict](bug-eviction-misjudged-the-disks.md) without that. | It wants room for one round of each of a worker's readers. |
| 13890800640 | no release | Past the fault model's first limit, an old disk took the job's name away. `status` asked for `init`, and the simulated operator gave none while a ledger had the name. | It gives `init` to the master that asks. |

The judge's bar is now lower for jobs with rounds or with weights under 1. It is higher where readers divide unevenly, or weights are over 1. Somebody who did not write the last two fixes has read them.
All 20 seeds pass now. The whole sweep was not repeated.
