# A seventeenth master's ledger was never asked

Found by a developer who ran 20 masters, from reading the code.

**How it showed.** On state machines: the last of 18 masters led and released an epoch. Once the workers and the other masters were back on old disks, the first master went back to the epoch before, though the last one ran and had the later record.

**Cause.** A master took only the first 16 of the masters that a worker lists, to bound the links that it opens. `run` starts up to 255, and any of them may lead.

**Fix.** The bound is 255. A list by hand that is longer still has the hole.

**Cost.** A holder of the workers' key can make a master dial 255 addresses for each member.

**Test.** `the_ledger_of_the_last_of_many_masters_counts_too` in `crates/master/tests/quorums.rs`.
