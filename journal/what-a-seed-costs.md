# What a seed costs

A sweep of 300,000 seeds should fit into an hour on one machine. We ran 500 seeds, 20 of each family, once with each build, on a 32-core VM under a load of 100 to 250. So the figures are rough.

| | core-seconds a seed |
|---|---|
| the `sim` profile | 0.63 |
| the `sweep` profile, with mimalloc and `target-cpu=native`, which were not measured apart | 0.42 |
| and the judge's `Recovery`, at a later commit | 0.28 |

**The build.** `sim` is incremental, so the smallest functions of B-trees and vectors were calls. `sweep` has thin LTO and the same assertions, and takes 30 core-minutes to build. Both gave the same counts of faults and epochs.

**The judge** took 23% of what was left. For each question about a disk it copied that three times, opened a store on the copy and hashed every record, and one acknowledgement brings up to three questions.
It now keeps the opened store for as long as the durable bytes compare equal, and hashes a record when it is first asked about. A count of syncs would save the comparison, but the judge would then trust the disk to say when it has changed.

The rest is flat, and mostly the nodes' own polling. To poll less would change what a seed does. Builds guided by a profile were not tried.

| family | core-seconds a seed |
|---|---|
| slow owners | 1.0 |
| rounds under multicast | 0.7 |
| stalls | 0.6 |
| other jobs with readers | 0.14 to 0.39 |
| all others | 0.08 to 0.30 |
