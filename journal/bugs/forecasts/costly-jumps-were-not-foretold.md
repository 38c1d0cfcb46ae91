# Costly jumps were not foretold

Found by testers of the transports and of the worker's disk. Where a jump or the first epoch costs over 1.05 passes, the job must say how much. The bytes are as before.

**On plain Ethernet,** headers take a multicast pass to 1.07. The master forecast by its own `--mtu`, and senders used their interface's. They now report theirs, and the master logs the warning. Before they have come, it cannot be known.

**With rounds,** the first round fills the whole layout, and the others send their coded steps on top. The warning counted each sample once. It now adds those steps:

| 24 workers, 8 rounds | a jump's passes | foretold, as the most |
|---|---|---|
| spare 1 | 1.26 | 1.31 |
| spare 2 | 1.14 | 1.18 |

A first epoch with a `--repeat` above 1 is covered likewise. Filling each band only in its own round might save the bytes, and was not tried.

**Tests.** `test_the_master_warns_by_the_mtu_that_senders_use`, `test_plan_foretells_a_costly_jump_in_rounds`.
