# Launches waited for ever

**How it showed.** If one machine failed before its worker had met the master, the others never went on or ended. With `--masters N`, once the head was lost,
senders left early and nobody ended a stuck job. Under elastic torchrun, ranks that were in `set_epoch` when a machine was lost waited on after its eviction.

**Cause.** Commands started before the launch had taken effect. Only the head and the first master's machine watched, each for one kind of deadlock. A named
membership was waited for without end.

**Fix.** Commands start once a master says that their worker is a member. Every master's machine ends the launch when a reason has held for long enough
(`launch/stall.rs`). While the head is silent, machines learn from the masters whose commands still run, and end if none answers. `set_epoch` raises when a
member that it waits for goes.

**Cost.** An outage of etcd or of most machines that outlasts `--launch-timeout` ends the launch. An elastic launch that loses a machine before its commands
start ends, and does not go on without it. With no head, machines stay 15 s after the last command.

**Tests.** tests/test_launch_faults.py, which also loses a machine at each stage under real torchrun;
`test_a_named_member_that_goes_during_the_wait_is_an_error_not_a_hang` in tests/test_dataset.py.

**Cases.** `launch/command_fails_at_once`, `launch/one_bad_machine_at_an_elastic_start`, `launch/head_lost_sender_leaves_early`,
`launch/head_lost_nobody_ends_the_job`.

**Later.** A machine that indexed heard nothing else meanwhile, so if that stood still it outlived its launch for ever. Indexing now has a thread of its own
(`test_a_machine_whose_indexing_stands_still_ends_once_the_others_are_lost`). Under 0.1.0 the test with torchrun hangs in four elastic cases.
