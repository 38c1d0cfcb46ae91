# Folders choose places

**The problem.** At the head, one record stood for a machine, a worker's name and a rank, and the first caller got all three. A tester showed four bugs of that.
A spare always calls first, so it displaced the only survivor, and a confirmed drop was lost. A failed machine that stayed for its master held its name. A disk that came back under another rank took its old rank along.

**The rule.** No blank machine keeps out one that has the job's folder, and a name is free once its holder will not train again.

- The head sorts callers by their record, and then by their last launch. The other order, built first, put a launch that never took effect above one that trained.
- A spare notes in its folder which launch it waited for. In the next it is seated 5 s after the last arrival if half of that launch's folders have come, and otherwise at the last call.
- Machines and names are two tables. A failed machine gives up its name, keeps its master, and asks the masters in nobody's name.
- In a launch of a fixed size a newcomer needs its rank to be free, and takes any free name.

| option | verdict |
|---|---|
| only sort the callers | The spare fills the launch before the survivor has been started. 56 of 300 seeds fail. |
| always seat a spare at the last call | Costs every relaunch with a spare 30 s. |
| never begin on spares alone | A job must resume after losing any machines. The spare warns instead that drops are forgotten. |
| remove a failed machine from the table | Its master is then called lost, and ballots pass over a ledger that lives. |
| no matching by rank at all | Tried. A machine that was added under a rank of its own waited for a paused one, and took its name, which an existing test forbids. So while there is room, such a machine takes only a name that is free already. |

**Cost.** A relaunch that seats a former spare begins 5 s later, or 30 s if under half of the folders have come. A survivor that comes later still is a spare, as it would be beside any new machine. It first [gives the job its drops](bugs/launches/a-late-survivors-drop-was-lost.md).

**What a tester of this found.** The simulation judges none of these, and `rendezvous/tests.rs` now has each.

| how it showed | cause | fix |
|---|---|---|
| A member that was started again deleted its own samples. | The head called it a spare while it waited to hear from the others, and spares had just begun to delete theirs. | That wait makes no spare. |
| A pause of 10 s on a nameless machine with the only master ended the launch. | The new table forgot such a machine after 10 s. | It is kept as long as any machine with a node. |
| A replaced machine, back as a spare, displaced its successor after 5 s, as in 0.5.0. | Its folder counted as proof that the present holder had ended. | Only the holder's own folder does. |

## On real processes

`make churn` under real torchrun, four machines, a debug build on five shared cores. No run had a breach.

| run | faults and joinings | from a new process group to the next epoch, median and longest |
|---|---|---|
| 13 minutes, default settings | 24 | 0.4 s, 0.6 s |
| 35 minutes, `--etcd --masters 2`, with spares, cuts and relaunches | 68 | 0.4 s, 8.5 s |
| 16 minutes, `--etcd --masters 3 --senders 3`, with cuts of masters too; stopped early by hand | 26 | 0.4 s, 0.9 s |

The 8.5 s were those of a group of three that formed just as a cut of 84 s healed, and was replaced by one of four. In one run of each row of `benchmarks.failures`, a batch came 0.1 s after the new group.

## The simulation

`launch/src/rendezvous/simulation` runs the real `Head` and `HeadLink` with scripted machines. It draws arrivals, cuts, deaths, failed commands, wipes, swapped ranks, replacements behind cuts and relaunches.
It judges the rule, that no name has two holders under one permit, that a clean end leaves no command, that no living master is called lost, and that every place is filled and all exit with 0 once faults stop.
The masters' reports and `run`'s main loop are scripted, so it says nothing of those.

`make test` draws 300 launches of 2 to 6 machines and one of 1,000, in 11 s. An idle link at 1,000 machines carries 84 bytes a second. `make model` draws 9,700 more small ones, 100 of up to 99 machines, and five of 1,000.

Each of these was planted in the source by hand. The first five are the bugs of 0.5.0.

| planted | seeds of 300 that fail |
|---|---|
| callers are not sorted by their folders | 82 |
| a spare is seated at once | 56 |
| a failed machine keeps its name | 3 |
| names are matched by rank | 7 |
| a machine that missed the word does not start over | 2 |
| a living master is called lost | 16 |
| an end is clean beside a replaced machine | 4 |
| an end is clean beside a silent machine | 19 |
| a name's handovers are not counted | 213 |
| a machine that is heard loses its place | 218 |

It missed the clean end beside a replaced machine at first. Commands behind a cut ended with the others, and no launch of a fixed size got a replacement while its machine was only cut off. Both are drawn now.
