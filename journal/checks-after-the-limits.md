# Checks after the fixes at the limits

| check | on | outcome |
|---|---|---|
| All 106 planted bugs, in the simulation, with up to 4,000 seeds of each kind | before the fixes of peers and senders | 105 were caught. [The other is again](seeds-name-their-situations.md), since its scenario was mended. The run with no bug was left out |
| `make model` | e5c2c4983, give or take the merges during its build | No fork in the ballot's 179 cases. The fence's model and the head's simulation passed |
| A record of clients' requests under faults, against the promises | after the last change to masters, workers, relays and senders | No breach in 10 jobs, with 159 faults, 576 releases and 178,535 reads. Three jobs ran under `run` |
| The slow tests | 7d75c460 | 161 passed. Two strict expected failures passed by chance. We wrote here that both bugs had since been fixed, which was wrong. Mirrors [still filled a quota](bugs/corpus/mirrors-took-room-that-a-job-needed.md) under `peers`, and one pass on a full btrfs [was never explained](bugs/tests/tests-that-failed-by-chance.md#not-explained) |

The record's checker has two changes. It sums a job's first epochs when it judges the cap, since [a stream may begin before the release](running-on.md), and it gives a takedown 75 s.
