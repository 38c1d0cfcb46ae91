# An error of `run` on a machine that had rejoined ended the launch

**Found by** a reader of [the fix for such a machine's command](a-rejoiner-ended-the-launch.md).

**How it showed.** A standby's machine came back after its eviction, and then its worker's folder became unusable. Its `run` gave up at `--launch-timeout`, before a second eviction, and the two healthy machines exited with its error. Fixed and elastic launches both did.

**Cause.** The head ended the launch over any broken member whose command had started. In an elastic launch it spared only those with no node but a worker, and a machine that comes back gets its master and sender again.

**Fix.** In a fixed launch, a machine that has had no slice since its eviction leaves as a lost one would. In an elastic launch, so does any that came late, unless it had the last node of a kind.

`Session::run` also called itself for each new try of the command, which is once in a `--launch-timeout`. It is a loop now. No overflow was seen, and no test shows one.

**Cost.** The others wait `--evict-after` for that machine, and only its own output has the cause.

**Test.** `test_a_machine_that_rejoins_and_cannot_keep_its_worker_ends_no_other`.
