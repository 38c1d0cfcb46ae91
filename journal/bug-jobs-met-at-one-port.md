# Two jobs met at one port

**How it showed.** Jobs on torchrun's ports 29500 and 29400 mixed their machines, and each got half of the corpus. With port 26000, `run` took torchrun's own
port.

**Cause.** Many of torchrun's ports give one meeting port, and two give themselves. Nothing else told the jobs of a sweep apart.

**Fix.** Machines must agree on torchrun's port, its `--rdzv-id` and Slurm's job. The two ports are moved.

**Cost.** The second job waits or is refused until it is given a `--port`.

**Tests.** `test_jobs_that_meet_at_one_port_do_not_mix_their_machines` in tests/test_launch.py; `the_ports_that_follow_from_torchruns_are_never_that_one` in
`launch/place/tests.rs`.

**Later.** The check of promises found that they still mixed if both had one `--port`, or were Slurm jobs that export `MASTER_ADDR`, since either dropped the comparison. A port that torchrun is given now always counts.
Slurm's job counts unless the launch names its head and has more machines than the step, and so must take some from other jobs. The first test above and `jobs_differ_only_in_what_both_launchers_say` hold that.

**Cases.** `jobs_mix`, `launch/two_ports_one_meeting`, `launch/port_26000`.
