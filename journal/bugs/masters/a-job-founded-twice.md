# A job that was founded twice

Eight of 300,000 new seeds failed after every copy of a job's record had been lost and a backup was put back. All lie within the first limit of [the fault model](../../../docs/promises.md#where-that-ends).
But a job must still go on there, or say what it needs.

| seed | what happened | cause | fix |
|---|---|---|---|
| 140043941, 10890042200 | a committed record was undone | the judge compared a backup with the blank state before it, and so saw no loss | a copy also lacks what the wipe before it had lost |
| 10890041626 | a worker served release 2 after it had learnt of release 5 | it took that for requests which trainers had taken back. The slice was right for its epoch | if releases were skipped, a slice that nobody has been handed is asked for anew |
| 10390043474, 10890044231 | no release | a founding that was cut short gave way only to a committed record, and the workers held a proposal | it gives way to any run that more workers bring |
| 2140044939, 11140044272, 11890048271 | no release | a member's folder was of another run. Only its own log said so, and `status` said to bring it back | `status` names each member that is turned away, and why. The simulated operator does what it says, within the first limit only |

## Making it common

Seeds from 14000000000 on are jobs of one to three workers, with three samples each, that keep losing everything. With plain wipes, only 2 of 11,500 failed, since all copies are seldom gone at once.
One fault now wipes them all.

| what happened | cause | fix |
|---|---|---|
| **a cold ballot was proposed without one ledger** | a master turned from a leftover run to the job's, and for up to 250 ms still took that job's other master for a foreign one, which counts as blank. In the same way it could found the job again | it asks again |
| no release | blank workers stayed divided between two masters with different runs | after 10 s with no quorum, a blank node goes by rank alone. Our first version also made it wait 10 s to end a trial of a lower master, so others took it for settled there, and trials never ended |
| no release | each run's workers stayed with its own master, so nobody was turned away | `status` names a listed master that has another run |
| no release | a named founding that was cut short gave way to an unnamed run on an old disk, and then waited for `init` | it gives way only to a run of its name |
| a release was said to be unasked for | after an upgrade, records of two runs had one number, by which the judges know them | the simulation gives them different counts |
| a rightful ballot was said to lack a quorum | under etcd, the judge counted a deposed master's copy of another run as a ledger | it counts only etcd |

The first 55,000 seeds with that fault found the rest of these. After the fixes, 30,000 new ones passed. The rarest kinds had shown once each, so others may remain.

## What we did not do

A worker could give up a founding that it never saw committed, as a ledger does. Seed 11140044272 would then need no operator. But the worker would keep its folder's and its process's ids,
so it would count as one that remembers if it ever came back to that run. And where each run has a committed record, only the operator knows which is wanted.
A narrower rule [came later](a-worker-kept-to-an-unfinished-founding.md).

## A mixture's manifest

The check of promises found that a named job with `--source` was refused once a source had grown, if a master or sender moved to a machine without the manifest.
[Indexing the oldest files](../../a-job-pinned-to-its-manifest.md) passed over mixtures. It now takes the oldest files of all sources together, since the job's files were all there before any new one.
A count for each source would outlast a fresh copy of one of them, but it needs a new field in `launch.json`. Where times mislead, the error names the `manifest` to give.
