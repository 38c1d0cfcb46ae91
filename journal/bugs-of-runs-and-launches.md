# Bugs of runs and launches

Wider sweeps of [the ballot](one-kind-of-ballot.md) found these. None is in the quorum rules. All but one are in the choice of which run to follow, which the model leaves out.
Seeds drift, so each has a direct test.

| seed, at | what happened | cause | fix |
|---|---|---|---|
| 100730017008, 3b513ea8 | a launch went on from before release 1, though its master had been shown release 6 | the worker that had shown it was wiped, so the blank master forgot it, and then took an older record of that run from a standby | a master keeps the latest sealed record of each run that it has seen |
| 2730009915, 3b513ea8 | a slice was served after all ranks had asked for another | a restarted worker with no master kept its trainers' claim to that slice, whatever they asked next. The bytes were right | claims follow the ranks' requests |
| 1730005511 and 730024295, 3b513ea8 | no release | a launch's proposal reached only ledgers. Workers with an earlier run's record would not move to the master that would take them, and a master counted as settled only the members of the launch before | nodes go by the launch, and a master tells of its latest record |
| 10000100862, 3b513ea8 | no release | each of two masters followed another run, and blank workers stayed with whichever they had met | a master claims no run that none of its holders has. A worker that waits in vain names the rival run |
| 300140000197, 36ad9e29 | a master turned all workers away | its ledger was put back to a founding that never passed. A crash during `init` does the same to a standby | such a founding gives way to a committed run that more workers bring |
| 11000200087, bb8da79c | no release | one hello with a named record made a blank master turn the unnamed job away for ever | that lapses after 10 s, unless it follows the named run |

For 2730009915 we could have changed the judge, since a worker that had not restarted would have served that slice. We changed the worker, so that "given up" means the same across a restart.

Seed 5140000370 at 36ad9e29 was the judge's mistake. A master had refused a late proposal, and the judge took that for its base. Only a record that a master has saved or fetched now counts as one.

## The judge of history

The judge of 0.2.0 excused a fork if no worker that was left remembered a release, and a record had been lost or a majority removed. With the ballot it came to excuse the fault model's two limits, but loosely.

| | with the ballot, at first | now |
|---|---|---|
| which losses excuse a fork | any since the launch | those of holders that answered a ballot since the lines parted, and had forgotten a ballot of that time |
| a ledger put back to what it held, or wiped when blank | a loss | none |
| a worker that has forgotten its record | taken for an old disk | a failure, unless the simulation has touched its disk |
| after a fork that is excused | nothing more was checked | each later fork needs an excuse, and serials are checked along every line |
| a worker that holds a proposal | could be told any record | none before the committed one that the proposal follows |

Of 2,400 seeds in five families, the first version of this failed two that had passed by accident. One was a founding by `--force`, which limit 2 covers. The other was a wipe just after an upgrade.

**What is still weaker than at 64043b3a, or than the fault model.**

- A master sets a goal before its ledger has it, so that no save holds the link up. The judge asks instead that workers tell the next master, and have it on disk within a second.
- A proposal's base is not on the wire. The judge takes any of the three latest records that the master knows, provided that no holder which answered had a later one.
- A second founding, or a launch that takes effect twice, is excused if its workers had lost their folders while a master was silent, even if no ledger has lost anything. Neither waits for a silent master.
- Limit 2 speaks of removing most workers. At a founding, the judge excuses leaving out any, if a ledger has lost its record.
- A disk that the simulation has once touched may forget at any later time.
