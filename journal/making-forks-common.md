# Making forks common

**The problem.** Three sweeps in a row ended with a handful of new failures, about 1 seed in 25,000. Each was patched, and the next sweep found its sibling.

Most came after the history had forked, within [a stated limit](../docs/promises.md#where-that-ends). Only 14 of 400 seeds fork even in the family that is aimed at lost ledgers, and most families have no such faults.
So all that follows a fork was barely tested, in the judges as in the product. Both took for granted that a higher number or serial descends from a lower one, which holds only within one line.

## The generator

| jobs of two to five workers, with one sample each | seeds that fork | failures |
|---|---|---|
| up to six kinds of single fault, of those hardest on agreement | not counted | 0 of 4,000 |
| up to twelve kinds, twice as often | 30 of 399 | 0 of 3,200 |
| **compound faults:** a partition with `--force` on any side, and many holders wiped or put back at once | 312 of 1,658 | 6 of about 1,700 |

We had expected small jobs and more faults to be enough. They were not, since a fork needs several faults to fall together before the job has healed. The last row is kept as the seeds from 13000000000 on.
From 13250000000 on they also vary the transport, ranks, early starts and validation.

## In the product

Seeds 10140049317 and 201390080129 had a master direct a worker by an earlier record than the worker's own. The master's open proposal outranked the other side's record, so it did not take that one, and went on by its last commit.
[The first fix](one-kind-of-ballot.md#after-a-split-that-was-forced-on-both-sides) looked at the worker's label, which is overwritten as soon as the proposal is sent, and passed over a worker that held the other side's proposal.
Now any holder that shows such a record stops the master from directing anybody, until its next commit. The rule for commits is unchanged.

[Jobs that hung with two runs](bugs/masters/a-job-founded-twice.md) have their own entry.

## In the judges

| seed | what the judge got wrong | now |
|---|---|---|
| 5890047512 | it held a master to a late proposal, which the master had refused | it sees the refusal, and no longer guesses from the next save |
| 11890047340 | at an upgrade it merged ballots, and lost that one was forced | a converted record is a child of its original |
| 13000002233 | a record of another line ended a lease only if it had a release | so does one with none, after a fork |
| 13020002538, 413020004166 | it compared the serials of two lines | it compares them only within the worker's line. Our first fix knew a release by its contents, but both lines can make the same one |
| 13410000213 | it took a disk from before the launch for a wiped one | a new folder that has a record is an old disk |
| 413000000092 | it excused a forgotten drop only once a commit had shown the fork | it goes by the first limit's own condition, for the ballots after the worker's record |
| 13400000102 | the operator never gave `init` again, though `status` rightly asked for it after an upgrade | it does, within the first limit |
| 13430001203, 13430002492 | the job rightly waited over an unsealed old disk, or an unnamed run in too few folders, and the operator ignored `status` | it acts if the disks bear that out |

The first limit is now stated in one function. One slack is left: for a fork after an upgrade, a loss from before the upgrade counts whenever it happened.
A seed stands for its case only until a node's timing changes, so the product's fix also has a test with no random choice.

## How dry it is

About 60,000 of these seeds ran in all. The last 13,700, at def282a8, had no breach of safety, and two waits, which are the table's last row. No new seeds ran after that row's fix, so the family is not shown to be dry.

## The sweep after the nodes' last change

The aim was 300,000 new seeds with no failure. At b7fafaee, 15 of 300,400 had failed, and all of those now pass. Of the first 139,700 on the nodes of 65a43bbf, in 19 families, three failed.

| seed | what the judge said | cause |
|---|---|---|
| 5890200502 | an epoch begins without a sample | The judge. The worker handed the slice over, and found a flipped byte later in that turn. The judge reads the list only after the turn. |
| 11390201514 | no release | The simulated operator. The only member's disk was emptied in an upgrade, and a ledger was blank. `status` rightly asked for force, but the judge had not noted the loss. |
| 14390201673 | no release | The product, past the fault model's first and third limits. Everything was lost twice, and an old disk brought a lost run back. One master follows that run, and neither names the other. [They now do](bugs/masters/masters-of-two-runs-did-not-name-each-other.md). |

Seed 200140060668 now passes even without its fix, since the nodes' timing has changed.

Our first fix of the judge also applied to early starts and rounds. There it took a sample that the worker had rightly dropped for a listed one, and so failed five of the next 95,000 seeds. It now leaves those jobs as they were.
