# A worker's key could make up a release, a vote or a term

Found in the review of 0.1.0.

**How it showed.** One hello "remembered" a release among eight workers, or a vote for one, and trainers got 90 of 240 samples. Another claimed a term that left no room to count on.

**Cause.** A master believed whatever a worker handed back.

**Fix.** `master/seals.rs`. Masters seal the term, roster and release in each directive, and each proposal, with a keyed hash derived from their private key. Workers store the seal and echo it.
An unsealed vote never counts, since votes do not outlive a process. An unsealed copy counts only while no quorum or launch has vouched for the record under these credentials, and gives way to a sealed one.
An unsealed term counts up to 65,536 above the highest known, so no liar can use the terms up: it must count for something, or a worker from before the seals would refuse every order.

At first a blank master believed an unsealed copy unasked, since disks of 0.1.0 and replaced credentials must resume. A liar could feed one to an idle standby and elect that, which then sealed the lie for every other master.
Now such a copy is turned away, and the master decides nothing until a sealed one comes, or a launch or `keep --force` says to take it.

**What was left.** With a true copy and the names of absent workers, a liar can still elect a standby, and have it evict the rest. [That takes a certificate for each name](../security/stolen-name.md).
Any worker can cause an election, or make a master wait that has yet to lead.
Since [one kind of ballot](../../one-kind-of-ballot.md), it elects no standby in the name of a worker that is elsewhere. [What a holder of the key can still do](../../what-the-guards-leave-open.md) is among the known issues.

**Cost.** About 70 bytes for each worker and release, with credentials only. A command, if the record is lost just as the version or the credentials change.

**Tests.** In `crates/node/tests/forgeries.rs`: `a_release_that_no_master_made_does_not_replace_the_record`, `only_a_proposal_that_a_master_made_is_completed`,
`a_made_up_term_leaves_room_to_count_on` and `a_blank_standby_that_only_a_liar_has_come_to_believes_no_forgery`.

**Cases.** `security/forged_release`, `security/forged_vote`, `security/forged_term`.

## A leader shut out workers whose term was far ahead

Found by a sweep of the simulation (seed 7090018036).

**How it showed.** No epoch was released, long after the last forgery. Two workers called the leader several times a second, and it hung up on them.

**Cause.** Forged hellos had driven the other master's term 262,145 above the leader's. Those two heard that term as that master campaigned, with no seal, and refused every order below it.
A leader took any bare term that far ahead for a lie, and so never reached it.

**Fix.** A leader too approaches the term that a member or voter has seen, by 65,536 a hello (`observe_term_seen_by`).

**Cost.** Such a hello causes an election, as one that is a single term ahead always could. A worker whose term a faulty proxy had set to 2^40 caused about 63 until it was evicted, where before it caused none. The job went on.

**Tests.** `a_leader_catches_up_with_a_member_whose_term_is_far_ahead` in `forgeries.rs`, and the seed, `a_job_with_credentials_goes_on_after_many_cuts_and_forgeries`.

## The judge believed a forgery

Found by a sweep of the simulation (seed 7095002272). The judge was at fault. That seed passes now, and `crates/sim/tests/seeds.rs` runs it.

**How it showed.** The judge said that a caller was "told of no release, but knows of" epoch 999. That caller was the liar, and had made the release up.

**Cause.** A liar copied the leader's record and added a release. Before its hello came, the leader began a new generation, since one of two workers had been removed.
A copy with no seal is turned away only if it is ahead of the record, and this one was now behind. So the leader ignored the release, let the liar in as no member, and told it the truth.
The judge demands that a caller is told of no less than it remembers, unless a later launch has overruled that. It makes no exception for a generation, or for a lie.

The seed fails in the same way before the fix above. It passes at `5f73be9`, where it takes another course.
