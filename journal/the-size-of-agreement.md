# The size of agreement

**The problem.** [The ballot](one-kind-of-ballot.md) was to leave less code than the vote of 0.2.0. It left more, and **still does.**

## The count

The first count named no files. These lists give its totals again. Lines are counted with comments, and without tests.

At 64043b3a there were 2,827: the master's `election`, `quorum`, `roll_call`, `restore`, `roster`, `seals`, `standby`, `other_job`, `admission` and `launch`, the nodes' `voter` and `search`,
the wire's `election`, etcd's `mirror`, and `master_guess` and `master_callers`. At 716238dc there are 4,036, which is about 100 more than before [the latest fixes](bugs/masters/bugs-of-runs-and-launches.md).

| lines | for | files |
|---|---|---|
| 707 | the rules | `crates/agreement` |
| 1,218 | running ballots in time | the council's `mod`, `voting`, `outlook`, `remote` and `seals`; `motions` |
| 664 | operators and launches | `requests`, `roster`, `launch`, `advice` |
| 532 | which holders belong | `intake`, `admission` |
| 412 | several masters | `peers`, `standby`, `search`, `folder_copy` |
| 367 | sending only differences | `patch`, the wire's `ballot`, `records` |
| 136 | saves beside the event loop | the council's `ledger` |

## Options

Only the first was built. The others are estimates from reading the code.

| | lines saved | why not |
|---|---|---|
| a patch is a zstd delta against its base (c7c233b8) | 134 | A release cost each of 4,000 workers 415 bytes, not 371, and grew with the job. Each worker must decode the whole record twice a release, and the simulation's traces no longer show what was proposed |
| whole records, with no patches | 250 | 200 kB to each of 4,000 workers, twice a release |
| every job has a name | 200 | lines without `--job` must go on working |
| no records without a seal | 70 | the stored jobs of 0.1.0 and 0.2.0 must resume |
| one master only | 600 | standbys are promised, and under etcd they are [needed](one-kind-of-ballot.md#the-model) |

All but the first together would come to about 2,900. So no design that we found gets below 2,827 and keeps the promises. The differences, the saves that do not block and the links between masters
are work that 0.2.0 did not do.

## A second attempt

Later fixes took the count to 4,124. We then read every file for what it says twice, and found 60 lines: a ballot's outcome was kept both in the ballot and beside it, and a record's rank, a master's run
and the answer to a fetch were each spelled out in several places. The model and the master's tests pass without them. We found no whole rule that could go.
The least pleasing ones, in `intake`, each answer [a seed that failed](bugs/masters/bugs-of-runs-and-launches.md).

The fixes for [forks](making-forks-common.md) and for [a job founded twice](bugs/masters/a-job-founded-twice.md) then took it to 4,153. We made no third attempt.
