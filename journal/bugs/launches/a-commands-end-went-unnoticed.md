# A command's end went unnoticed

Who found it was not recorded.

**How it showed.** One machine's keeper, or a `run` that was not the head, was stopped by SIGSTOP, and nothing else was. Its command ended, and the other machines' trainers waited for ever.

**Cause.** Only the keeper sees the command end, and only `run` tells the head. The worker still ran, so to the master this was a slow trainer.

**Fix.** `run` wakes a keeper that has been stopped for 5 s. The head names the machines whose `run` it does not hear, and the masters' machines end the launch once trainers have waited `--launch-timeout` for one of those.

**Cost.** That ends a launch too if the silent machine's command still works, but is that far behind the others.

**Test.** `test_nobody_waits_for_ever_for_a_command_that_ends_while_its_parent_is_paused` in tests/test_launch_faults.py.

**Later.** Four more of the kind, with their tests in the same file:

- With the head lost, nobody missed a paused `run`. Now each asks the masters every few seconds, and they name those that do not. If those are all the masters' own
  machines, which alone see what trainers wait for, the others end (`test_with_no_head_nobody_waits_for_ever_for_a_paused_run`).
- A machine whose worker stood still waited for ever if no other trainer waited for it, and kept the others' `run`. It now ends once no master has heard that worker for
  `--launch-timeout` (`test_a_machine_whose_worker_stands_still_ends_though_no_other_waits_for_it`).
- In a fixed launch that evicts, the end of the launch raced with the eviction of a machine whose command had failed, and lost if trainers asked late. That machine now tells the
  masters before it leaves, and they do not evict it (`test_a_machine_whose_command_has_failed_is_not_evicted_from_a_fixed_launch`).
- With several masters and a paused `run` on the head, the others stayed for ever after their commands, since its worker still seemed at work. A machine now counts as
  silent since its `run` last asked (`test_machines_whose_commands_have_ended_do_not_stay_for_ever_for_a_paused_head`).
