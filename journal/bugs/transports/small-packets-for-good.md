# One pause left a job on small packets for good

Found by a tester on 128 separate machines.

**How it showed.** A quarter of the machines were paused for 16 s. Periods then stayed at 21 to 23 s in place of 16 to 19, and senders sent 5 GB an epoch in place of 0.5, until a relaunch.

**The cause.** A worker used small packets with every peer that it gave up, for any reason, and never forgot one. That included a holder that was merely slow, so the verdict spread with no fault.
A node that had twice seen a sender or relay stall did the same on all of its links, and for good too.

**The fix.** A machine now only names a suspect, and only one that has lagged while the master heard it. The shell [probes it](../../verdicts-on-peers.md#small-packets), and drops the suspicion unless that bears it out.

**What it cost.** Behind a port that really drops large packets, one connection of 16 KiB a minute for each suspect. If the suspect restarts there, the port must be found again, which takes about 10 s.

**Tests.** `crates/shell/tests/small_packets.rs`; `packets_stay_small_only_while_probes_connect`; `only_an_owner_that_the_master_hears_is_suspected_of_losing_large_packets`;
`test_packets_are_large_again_once_a_paused_owner_is_back`. The tests of real black holes in `tests/test_networks.py` are unchanged.
