# Two jobs met at one port

**How it showed.** Jobs on torchrun's ports 29500 and 29400 mixed their machines, and each got half of the corpus. With port 26000, `run` took torchrun's own
port.

**Cause.** Many of torchrun's ports give one meeting port, and two give themselves. Nothing else told the jobs of a sweep apart.

**Fix.** Machines must agree on torchrun's port, its `--rdzv-id` and Slurm's job. The two ports are moved.

**Cost.** The second job waits or is refused until it is given a `--port`.

**Tests.** `test_jobs_that_meet_at_one_port_do_not_mix_their_machines` in tests/test_launch.py; `the_ports_that_follow_from_torchruns_are_never_that_one` in
`launch/place/tests.rs`.

**Later.** The check of promises found that jobs still mixed if both had one `--port`, or if two of Slurm's jobs named one head, as the usual `MASTER_ADDR` does. Each of those switched
a comparison off, for the sake of rare launches that are right. Now only those are exempt: one in which each machine's torchrun stays on that machine, with a `--port`, and one that names its head and has more machines
than the step has tasks, and so takes several of Slurm's jobs. Cost: machines with one `--port` must agree on `MASTER_PORT` even if their command ignores it. The tests are `slurms_jobs_differ_unless_a_launch_takes_several` and
`torchruns_ports_tell_jobs_apart_at_a_port_of_ours_unless_each_machine_has_its_own_torchrun`, in `launch/place/tests.rs`.

**Closed later.** A launch typed in two interactive jobs of eight tasks each was refused. Counting the step's nodes let it through, and was undone: a tester of the operator's tools found that two jobs of
two tasks on one node then mixed. It runs since `run` [tells machines from processes](../../machines-and-processes.md) (`test_one_launch_may_be_typed_in_two_of_slurms_jobs_that_have_many_tasks`).

**Still open.** `--port 7402` makes machines meet at 7401, where a job on the default ports serves its metrics. The head exits with 2, and the others wait for `--launch-timeout`. No fix was tried. `test_two_jobs_on_one_head_may_take_the_default_port_and_the_next_free_one` is expected to fail.

**Cases.** `launch/two_ports_one_meeting`, `launch/port_26000`, `jobs_mix`, `slurm_jobs_on_one_node_mix`, `two_slurm_allocations`.
