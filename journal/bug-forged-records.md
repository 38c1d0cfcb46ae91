# A worker's key could make up a release, a vote or a term

**How it showed.** One hello "remembered" a release among eight workers, or a vote for one, and trainers got 90 of 240 samples. Another claimed a term that left no room to count on.

**Cause.** A master believed whatever a worker handed back.

**Fix.** `master/seals.rs`. Masters seal the term, roster and release in each directive, and each proposal, with a keyed hash derived from their private key. Workers store the seal and echo it.
An unsealed vote never counts, since votes do not outlive a process. An unsealed copy counts only while no quorum or launch has vouched for the record under these credentials, and gives way to a sealed one.
An unsealed term counts up to 65,536 above the highest known, so no liar can use the terms up: it must count for something, or a worker from before the seals would refuse every order.

**What is left.** Disks of 0.1.0 and replaced credentials must resume, so a blank master believes an unsealed copy until its first election or the first sealed copy. A liar that takes the names of
absent workers can win that election at an idle standby, which then seals the lie for every other master. Refusing unsealed copies would not close that: with a true copy and those
names, the liar has the standby evict the rest and release an epoch. It takes a certificate for each name.
Any worker can cause an election.

**Cost.** About 70 bytes for each worker and release, with credentials only.

**Tests.** `crates/node/tests/forgeries.rs`.

**Cases.** `security/forged_release`, `security/forged_vote`, `security/forged_term`.
