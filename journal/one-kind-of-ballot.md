# One kind of ballot

**The problem.** Twelve known issues of 0.2.0 could release an epoch twice, split a job, undo a confirmed change or serve the wrong job. Eleven had three causes: a job's identity was guessed,
only releases were voted on, and votes went by a worker's name. Each patch to [that vote](two-masters.md) added a rule, such as roll calls and voided terms, and the next tester found a way round it.

## Options

Only the last was built. The lines are estimates from reading the code.

| | deletes, adds | why not |
|---|---|---|
| a name for the job, on the old vote | 600, 350 | keeps the part in which patches bred bugs |
| a Raft library among the masters | 1,500, 1,800 | a lone master that has lost its disk, and a job of two machines, still need the workers' memory |
| one master, and standbys only with etcd | 2,900, 800 | takes `--masters 3` from those who have no etcd |
| **a name, one record, and Paxos for every decision** | 2,800, 1,400 | chosen |

## The design

A record holds the members, the last release and its own voters. A voter is a name with the folder and process that last had it. Every worker and ledger saves a promise and a record.
A release, a change of members, an eviction, a takeover and a launch are all the same ballot, in `crates/agreement`. The less the workers can vouch for, the more the masters must:

| quorum | who has answered |
|---|---|
| warm | most voters with their folders, and half as the listed process |
| cold | every name and every master; and half of the folders, or no ledger is blank |
| late | etcd with its record, every master, and most folders, once the rest are overdue |

A leader asks for the next promises as it commits, so a release takes one round trip and a save on each side.
Each member's confirmation is latched. Before that, 50 workers that each paused for 2 s in 12 stopped all releases. Three epochs now took 6.4, 6.2 and 7.1 s.

A standby's takeover under etcd cost 2.03, 2.35 and 2.20 s, against 2.17, 1.86 and 2.21 s in 0.2.0: `benchmarks/faults.py standby` with 8 workers, alternately, on a busy machine.
Bytes were 1.001 times the usual in all six. Afterwards the period was up to 1.06 times the usual, against 1.01, which is not traced.

## The model

`crates/agreement/tests/model` drives that crate through every order of messages and faults, for a few workers and ballots. `make model` found no fork in 110 cases and 192 million states.
It does find one under each of nine weakened rules, and beyond each [stated limit](../docs/promises.md#the-fault-model). It leaves out founding, launches and timing, which is where most later bugs were.

The rule that standbys must answer under etcd (279960a1) went in without the model, and was put through it afterwards. Each master now has a copy of what it last saved in etcd, and only a warm quorum
goes without the other's. The master's side of that is restated in the model, since it lies outside the crate. Twenty of those cases, with 27 million states, have copies.

| faults | without the rule | with it |
|---|---|---|
| those of the fault model | no fork | no fork, and the job still goes on by itself after faults of only workers, or of only etcd |
| etcd and workers are put back or wiped together | a fork | no fork, while both masters keep their copies |
| etcd is put back, and replaced workers still run | not searched | a fork: they are a warm quorum |

## What we got wrong

- **Asking a holder late.** An open ballot asked any worker that came. The deep search found a fork: the promise of a process that had died counted together with that of a later one, which had forgotten a commit.
  That proposal could not pass, but it outranked the committed record as the next base. A ballot now begins again for such a *latecomer* (86b5540b).
- **Trusting etcd alone.** With etcd we asked no standby, and deleted 0.2.0's test that demanded it. The check of promises put etcd and three of five workers back behind a cut, and two epochs were released again.
  That was within a stated limit, but 0.2.0 had survived it. Standbys answer again, and hand over their copy if it is later. The price is 0.2.0's: after a power cut, a lost master takes `--force`.
- **Keeping `init` for ever.** A standby that had saved it founded the job a second time, once the workers were wiped and the first master was down. A limit of 20 s only moved the bug.
  Now `init` excuses silent masters only while the command runs.
- **Counting folders under one name.** Machines that had missed a `--new-job` outvoted the new job, and it was deleted. Such a launch is now refused.
- **The size.** We expected half the code, and have [more than before](the-size-of-agreement.md).

## Sweeps

At ac9e63f8, 4 of 140,000 new seeds failed (from 7100000000): two early evictions, and two terms claimed with no quorum. b9342d84 mended them. At 225570b7, none of 40,000 failed (from 7200000000).
**Both sweeps were of the forgery family alone,** which this entry at first did not say. They show nothing of launches, upgrades or lost ledgers. Sweeps of those found [more](bugs/masters/bugs-of-runs-and-launches.md).
Seed 102000000364 was the judge's mistake: under etcd it wanted no answer at all from other masters, who are now asked after a power cut.

## After a split that was forced on both sides

Seed 10390041320 has an operator force each side of a partition, which is the fault model's second limit. When the two met again, one master's fresh proposal outranked the other side's record,
so it counted that side's worker as examined, and directed it by its own last *committed* record, which was earlier than the worker's. It now tells such a worker nothing until the proposal has passed.
