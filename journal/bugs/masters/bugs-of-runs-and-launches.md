# Bugs of runs and launches

Wider sweeps of [the ballot](../../one-kind-of-ballot.md) found these. None is in the quorum rules. All but one are in the choice of which run to follow, which the model leaves out.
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
- A disk that the simulation has once touched may forget at any later time.

## Two forks that the judge had excused

Three of its excuses were still wider than the fault model. Two of them hid real bugs, which we found by asking what each excuse let through.

| the judge excused | what got through | now |
|---|---|---|
| any removal by an operator's word, once a ledger had forgotten | Of three workers, w0 and w1 save a change. w0 is wiped with the master, and w1 is down. A plain `members remove w1` passed on w2's folder, as half of the two that were kept, and undid the change | A minority that is removed counts as wiped, so this takes `--force`. Without that, the model's `RemovesAFew` forks within 1,361 states |
| a second beginning, if workers had forgotten while a master was silent | A standby that had missed a launch made it take effect again, though no ledger had lost anything. Seed 500300752 showed it, 1 of 1,500 | `run` tells each worker that it starts a second time. If all say so, the launch waits for every master |
| any `--force` | nothing that we found | only behind a cut, after wipes of both, or as a removal of half |

Seeds 11000301076 and 11000301294 were the judge's mistake. It lost track at an upgrade of what each folder had saved, and so missed an old disk beside a ledger that had forgotten.

A launch could have waited for every master always. But then a standby behind a firewall would stop jobs that run today.

The fault model's text was wrong in two places, and no rule can make it right. It said that removing *most* workers is an operator's word, but half is enough: in a job of two, remove w1 while it is down, and then
wipe w0 with the master. No disk has the removal, and one machine of two must be replaceable with no operator. And it promised to outlast any number of wipes, even of every copy.
