# A launch needs every ledger

**The problem.** Every master of a launch may begin it, and its ballot needs no earlier voter. So two masters can each begin it, unless their ballots share a holder that remembers.
The workers do not, if those that saved it are wiped. [That lost commits](bugs/masters/a-standby-repeated-a-launch.md) in three ways.

## What was tried

| rule: a launch needs the other ledgers | outcome |
|---|---|
| if all of its workers have restarted since it began | Lost a commit in seed 500000323. One worker that has run throughout proves nothing, since the launch can be finished without it |
| also if a holder's latest promise is to a silent master | Passed 12,000 seeds. A tester then lost commits on real processes in two ways, 7 times of 7 |
| if any worker has restarted | Not built. It leaves a replaced worker that still runs, and keeps a flag on the wire |
| **always** | Holds in the model, in the simulation, and against both of the tester's scripts |

A master's own ledger saves its proposal first. So whoever begins the launch again hears a ledger that has the proposal, or whose promise stops it. The rule is one line of `quorum.rs`, and uses no clock.
It replaced two inferences, a field of the worker's greeting, and a hidden flag.

Under etcd the other masters promise nothing, and only show their copies. A launch then needs an answer to a question that was sent after its ballot began.

**Cost.** A standby that is paused, behind a firewall, or on a disk that hangs holds the launch up, with etcd too. `status` and `run` name it. With several masters, a launch begins up to 250 ms later, which is how often masters ask each other.

## The checks

The model has seven cases in which both masters begin one launch. With the first rule of the table in place of the last, it forks.
The simulation's judge of ballots now fails any launch that lacks a ledger, at once, and not only when a fork follows.
100,000 new seeds passed at 778f4ef1: launches, ledgers, operators, forks, backups, upgrades, replacements and changes of the corpus. All 21 planted bugs of ballots and launches were caught, each within 400 seeds.

The judge of workers [compares no serials across a launch that went back](tests-that-changed-since-0-4-0.md#a-launch-that-goes-on-from-an-older-record), and nobody had shown that a launch which goes back wrongly is caught elsewhere.
It is: a planted launch that passes over a holder's later record fails 5 of 100 seeds in the judge of ballots, and one without every ledger 14 of 50. So a launch can go back only if none of its ledgers and workers has the record,
and the judge of forgetting allows that only after a fault. The stricter comparison would fail right jobs, as in seed 2500000132, and stays out.

The round `standby_missed_the_launch` of the check of promises kept the standbys asleep through a launch, which now waits for them. It wakes them, and wipes them with the workers. Its first new form did not wipe them, which a tester found to be weaker.
A second reader found the next form narrower too. Each standby now comes back with its ledger of the earlier launch in half of the rounds, the head must not lead while a standby sleeps that has saved nothing of the launch, and a round in which no standby answers is void.

**What the rule bred.** A launch that was held up for 10 s read the earlier launch's roster, and told a returning machine that an operator had removed it. A tester found that.
`a_worker_that_an_earlier_launch_left_out_is_not_called_removed_while_its_own_is_held_up` shows it.

## A forgotten proposal

The model has one fork that a connected guest was meant to prevent. A master proposes P, and one worker saves it. The ledger and the workers are then restored to copies from before that master's term, and commit G under a lower number.
If P is shown to a master again, it outranks G. The shortest trace has two workers, three ballots and three restores, in 23,972 states.

This is the first limit of the fault model, in which a ledger and workers go back together. Two cures were weighed, and neither was built:

- *Wait whenever an uncommitted record outranks a guest's committed one.* A power cut during any ballot leaves just that, with any former member connected, and such a job is promised to go on.
- *Have each proposal name its ancestors,* back to the last committed one. That tells the two apart, at the price of a stored list and of a new refusal for whoever holds P. It does nothing if P was committed too.

The second [was built later](proposals-name-their-ancestors.md), and needed no refusal.
