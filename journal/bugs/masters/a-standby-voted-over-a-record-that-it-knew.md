# A standby voted over a record that it knew

**Found by** a tester of the masters' elections.

**How it showed.** Two masters and the three first workers were wiped. A worker that had been added kept its disk, and reached m1, whose `status` showed epoch 1.
`init` at m0 alone founded the job anew, and epoch 0 was released again, with a dropped sample.
Likewise, after the ledgers and members were restored, m0 led from epoch 1 though a removed worker had shown epoch 3 to m1.

**Cause.** A master told the others only what its ledger held. A record that it has adopted from a worker is not there until a ballot, so it reported a blank or old ledger, and voted.

## The first test misled us

It checked only that `init` did not print "is founded". A first fix seemed to fail in all 5 runs, and was undone. But `init` printed that of any job whose `status` had no epoch, and a blank master shows the epoch of an adopted record only once it has saved its logbook.
So in 15 of 16 runs the line was false, and the old record had been restored. The test now lets the added worker list only m1, gives `init` before the members start, and compares run ids.
The master now says in its answer whether it founded the job while that request waited, and `init` prints "is founded" only then.

## The rule

A master that reports on its ledger also sends any committed, sealed record that it has been shown, if both its ledger and the asker lack it. The asker takes it as if the worker had come there.
Every ballot but a warm one needs a report from each listed master, so none passes over that record, and no new wait is needed. The report also says whether a worker there still has the run. A run that no holder has any more may be founded anew, as with a single master.

| option | outcome |
|---|---|
| Report the adopted record as the ledger's | Not built. A wiped ledger would pass for an intact one in a cold quorum. |
| A flag, "you lack a record", on which the asker holds its ballots | A trial took foundings from 8 of 8 runs to none, and passed 6,000 seeds. By the code, the flag falls as the worker moves to the master that has `init`, which can then found the job before the worker's hello comes. |
| The same wait, by the record's label, with the `init` forgotten | Built in b6e7e67f, and it passed the tests. But 3 of 30,000 new seeds, such as 14210000766, never released an epoch again. |
| **Send the record itself** | Chosen. It is less code than the wait, and changes no quorum. |

The wait ends only if the workers move to the master that has the record. In those three seeds the waiting master had been given `init`, to name an upgraded job, and that outranks a record in the workers' choice of master.
To mend the ranking would have left the other master waiting for a second `init`, and a job whose workers cannot reach it waiting for good. So the design was changed.

The exhaustive model got a guest, which shows every committed record to the second master. A ballot that asks that master's ledger must build on that record, as it must on a standby's copy of etcd.
Without the report the model finds both forks with two workers and two ballots: the second founding, and the ballot on an old base.

We first claimed that a guest saves a job whatever is put back. With three ballots the model refuted that. A proposal is forgotten, as a ledger and workers are put back; a lower ballot is committed; and the old proposal turns up again, and outranks it.
A guest holds no promise, so that is still the first limit, and is now among the cases that must fork. The deep search has the guest with wipes and with faults of the ledgers. With put-back disks it is safe for two ballots.

## The wait for guests

A master [waits 2 s in all](a-ballot-overtook-a-guests-record.md) for guests with later records. It counted that time also while no ballot could pass, so a guest that stalled early used it up for the next.
The time now counts only while a ballot is held back, at the one place where that is done. A trial estimated beforehand whether a ballot could pass, and took absent members for overdue. That would leave the bug in a job of four with three present.

## A founding that lost a race

In seed 2947000732 a master kept a founding that was cut short, while another master's run went on. Once the only worker was wiped, it advised `keep --force`, which gave up the real run.
[Making the founding give way by itself](../../a-sweep-after-the-new-evictions.md#the-last-sweeps) had stopped other jobs. Now only the advice changes: a master that has nothing but such a founding, beside a master of another run, says to empty its own `--dir`. That loses nothing.
A first version also said so to a master whose ledger had another run, in seed 513460002168.
The simulated operator follows that advice, if the master's ledger really holds no more than that. The judges book no fault for it.

**What is left.** A shown record is only in the masters' memory until a ballot saves it. If its worker stops before then, a master's restart loses it, and so does `init`. That is past the fault model's limits.

**Tests.** `tests/test_shown_records.py`, `crates/master/tests/shown_records.rs`, and `a_master_whose_founding_lost_a_race_advises_emptying_its_folder_and_never_force`.

**Cost.** One whole record between two masters, when one of them is behind.
