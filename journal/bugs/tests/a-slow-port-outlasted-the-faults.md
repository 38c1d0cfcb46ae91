# A simulated slow port outlasted the faults

**Found by** a sweep of the simulation, in seed 427062700005.

**How it showed.** No epoch was released within 120 s of the end of all faults.

**Cause.** The simulation stopped slowing new packets then, but kept the times of those that were queued. Many changes of the goal had put several streams behind one slow port. Bursts that left the sender by that moment still came 120 s later, at 21 a second.
The worker had its slice for the last 35 s of those, but with slow syncs and samples still arriving its disk was never all durable.

**Fix.** A slow port counts as a fault until its last slowed packet has come, and the same deadline runs from then. The product did not change.

**Test.** That seed, in `seeds_that_once_failed_pass`.
