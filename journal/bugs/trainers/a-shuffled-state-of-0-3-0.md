# A shuffled state of 0.3.0 lost a quarter of its epoch

**Found by** a tester of upgrades. Under 0.3.0 and `tail="drop"`, a job dropped one sample, went back, began the epoch anew, and saved a shuffling `StatefulDataLoader`. After the upgrade, the resume lost 97 of 396 samples and repeated 99, with no error.

**Cause.** Such a state [fits two releases of its epoch](../../resumes-that-cannot-be-told-apart.md#why-the-sum-of-lengths-and-the-state-of-030-do-not-raise), and we took the first, since that can only repeat. That holds only for reads in order.
The releases differ in length, so a sampler draws another permutation.

**Fix.** `load_loader_state` has the resume raise if the loader does not read in order, the state knows of a drop since its epoch first began, and the epoch has been released again since that drop.
The sampler's state has only a generator and a count, so it does not give the length either.

**Cost.** A state of the first release is refused there too, until the program sets `state["begun_before_drop"]`. It then resumes exactly. One of the second release, which 0.3.0 resumed, must begin its epoch again.

**Tests.** The two with `a_shuffled_state_of_0_3_0` in their names.
