# A launch was repeated without one ledger's promise

**Found by** the simulation, in seed 14191008801.

**How it showed.** Every disk was wiped during a launch. A master began it again, with the promises of only two ledgers of three.

**Cause.** To repeat a launch, a master waited for every other to say what it holds. But the ballot then went on after a second without one whose disk was slow, as any ballot may. That one had promised nothing.

**Fix.** Such a ballot waits for every ledger's promise. The wait only takes ballots away from those that the model allows.

**Test.** `a_launch_takes_effect_only_with_the_promise_of_every_ledger`.

**Cost.** A standby whose disk hangs holds that ballot up, as a silent one already did.
