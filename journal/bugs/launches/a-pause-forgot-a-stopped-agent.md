# A pause forgot an agent that it had stopped

**Found by** a tester's reading. It was not seen in a launch.

**Cause.** Torchrun's agent is spared once it has a child. If it forks between that look and the signal, it is stopped. The next pass, a second later, spares it and forgets it, so that nothing wakes it.

**Fix.** A pass that spares a process which the last one had stopped wakes it.

**Beside it,** a tester found that the agent was paused under `python -W ignore -m torch.distributed.run`, since the option's value was taken for the program. Such values are skipped now, which `only_the_program_that_python_runs_names_a_launcher` shows.

**Test.** `an_agent_that_was_stopped_just_before_it_had_a_child_is_woken`, in `crates/launch/src/pause.rs`, sets that state up.
