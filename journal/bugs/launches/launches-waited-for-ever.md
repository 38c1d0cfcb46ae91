# Launches waited for ever

Found in the review of 0.1.0.

**How it showed.** If one machine failed before its worker had met the master, the others never went on or ended. With `--masters N`, once the head was lost,
senders left early and nobody ended a stuck job. Under elastic torchrun, ranks that were in `set_epoch` when a machine was lost waited on after its eviction.

**Cause.** Commands started before the launch had taken effect. Only the head and the first master's machine watched, each for one kind of deadlock. A named
membership was waited for without end.

**Fix.** Commands start once a master says that their worker is a member. Every master's machine ends the launch when a reason has held for long enough
(`launch/stall.rs`). While the head is silent, machines learn from the masters whose commands still run, and end if none answers. `set_epoch` raises when a
member that it waits for goes.

**Cost.** An outage of etcd or of most machines that outlasts `--launch-timeout` ends the launch.
With no head, machines stay 15 s after the last command.

**Tests.** tests/test_launch_faults.py, which also loses a machine at each stage under real torchrun;
`test_a_named_member_that_goes_during_the_wait_is_an_error_not_a_hang` in tests/test_dataset.py.

**Cases.** `launch/command_fails_at_once`, `launch/one_bad_machine_at_an_elastic_start`, `launch/head_lost_sender_leaves_early`,
`launch/head_lost_nobody_ends_the_job`.

**Later.** A machine that indexed heard nothing else meanwhile, so if that stood still it outlived its launch for ever. Indexing now has a thread of its own
(`test_a_machine_whose_indexing_stands_still_ends_once_the_others_are_lost`). An elastic launch that lost a machine before its commands had started ended, since a launch takes effect only with all its
machines. If enough are left, each `run` now starts over (`test_an_elastic_launch_goes_on_without_a_machine_that_is_lost_as_it_begins`). Under 0.1.0 the test with torchrun hangs in four elastic cases.

A worker that was cut off from the sender or the relay, and not from the master, held all up with every node alive. A launch now ends once all its trainers have asked, and
nothing has arrived for `--launch-timeout`, unless a node names a problem with its disk or the corpus (`test_a_launch_ends_if_a_worker_hears_the_master_and_gets_no_samples`).

That rule went by what workers held, so it ended a sound launch whose slice took longer than that to read back or to repack: 112 GB at 125 MB/s. The next launch would have ended alike.
It now goes by a count of the work that each worker has done on its samples (`test_a_launch_outlasts_a_slice_that_takes_longer_than_its_timeout_to_read_back`).

In the moment of a start-over, SIGTERM was lost and SIGUSR1 ended `run`. Signals are now held across the `exec` (`test_a_signal_that_comes_as_a_launch_starts_over_means_what_it_always_does`).
A replacement for a machine whose `run` alone was silent met that one's worker, and both ended. It now waits until no master hears that worker
(`test_a_replacement_waits_for_the_worker_of_a_machine_whose_run_alone_was_paused`).
