# Torchrun forgot its agents when the clock leapt

**How it showed.** `test_elastic_training_loses_a_machine_and_gains_one_and_trains_on_each_sample_once` timed out once in CI. The new machine's agent started, and
nothing more was printed. The other agents never even signalled their ranks.

**Cause.** The wall clock had leapt 53 s ahead, as it does when a virtual machine is paused. The master's log has two releases 83.5 s apart with a period of 30.3 s, which is by the
monotonic clock, and another test's log has a gap of 53 s among lines that come twice a second.

Torchrun (PyTorch 2.16, `dynamic_rendezvous.py`) drops an agent whose last heartbeat is older than three intervals by `datetime.now`. Each agent applies that rule to itself too, and one that is not
in the list sends no heartbeat, so it stays out until its ranks restart. With all of them out, a newcomer finds an empty round, opens the next, and waits there for a second machine. The
others watch only the wait list, which stays empty. A leap in the second in which a round closes also splits the agents between two rounds.

It needs nothing of ours. With `sleep` as the command, two agents never took in a third after one leap of 53 s, or after the store's host was stopped for 20 s. They did with no such fault, and with
`keep_alive_max_attempt` raised to cover it.

**Fix.** The tests let no heartbeat expire by the clock. Where one kills an agent, it backdates that agent's heartbeat, and torchrun drops it by its own rule (`tests/rendezvous.py`). Their
assertions and time limits are as they were. When a test of the examples fails, it now prints the job's status, the rendezvous's state and every process's stacks.

`run` does not raise the setting for users, since a restart after a lost machine waits for that heartbeat to expire, and any value is too short for some pause. The fault costs time and no samples.

**Under `run` it was worse.** Bare torchrun trains on without the newcomer. `run` makes it a member before torchrun has taken it in, so the ranks waited for it from their next epoch.

**Fix of that.** Each machine's first rank has a thread that asks its worker every 5 s whether the job has more members than the process group has machines, and looks whether a machine has ended. Only then does it read torchrun's state.
If that has a round which is not the rank's own, the rank's agent was forgotten, since an agent leaves its round only after it has ended its ranks. The thread then puts an entry on the wait list for 3 s.
All agents watch that list, forgotten or not, so they restart their ranks and join the newcomer, and no restart is counted.

| option | verdict |
|---|---|
| Make a machine a member only once trainers name it | Not built. The others would train on, but the newcomer would never be taken in. After its `join_timeout` it would close the rendezvous, and the next restart would end the job. |
| Look only while ranks wait in `set_epoch` | Not built. An epoch can outlast that `join_timeout`, of 10 minutes. |
| Ask whenever a member has no ranks | Not built. Ranks would restart over and over while the newcomer imports PyTorch. |
| Look only for a round that is incomplete | With a `MIN` of 1 the newcomer completes its round alone. So the rank also compares the round's number with the first that it saw. |
| Compare the round's `MASTER_PORT` with the rank's | Built, and [it restarted sound ranks](ranks-with-their-own-port-restarted-for-ever.md). |
| Give the entry the newcomer's heartbeat, as after a loss | Written first. Ranks restart for as long as the entry lasts, which is five minutes under the `keep_alive_max_attempt` that the guide advised. |

The entry that ranks add after a loss had the same flaw: it took the oldest heartbeat, which after a suspension has expired. It now lasts at least 3 s. That case was only read, and not run.

`tests/test_launch_newcomers.py` shows the fix with backdated heartbeats, in an epoch that never ends. `test_elastic_torchrun_takes_in_a_machine_that_comes_after_the_job_was_suspended` shows it with `SIGSTOP`, and is slow, since it goes by the clock.
The thread needs a dataset of `reshuffle.torch`, and the c10d rendezvous.

**Tried: killing the ranks when the newcomer arrives,** so that the agents meet anew. A copy of that test did it in `run`'s place. With `--max-restarts 3` the newcomer was taken in. With torchrun's default of none it was not, since killed ranks then end the job.
Killed ranks also save nothing, and ranks that answer SIGTERM by exiting with 0 would pass for finished. That risks a loss to cure a wait, so `run` does not do it.

**Tests.** Leaps were made by preloading a `clock_gettime` that adds an offset to the wall clock.

| test | failed before | failed after |
|---|---|---|
| the one above, in `tests/test_examples.py` | 4 of 4, with one leap and CI's very log | 0 of 20 |
| `test_elastic_torchrun_starts_short_of_machines_and_takes_in_one_that_comes_later` in `tests/test_launch.py` | 2 of 4, with one leap | 0 of 15 |
| `test_under_torchrun_every_machine_goes_on_or_ends_whenever_one_is_lost[elastic-training-c]` in `tests/test_launch_faults.py` | 6 of 6, with a leap every 1 or 3 s | 0 of 12 |

The runs after the fix had the same single leap, or one every 1 to 3 s.

The slow cases of the last test still leave expiry to the clock. The 48 fault runs and drills of `tests/test_faults.py` passed with a leap every 4 s.

One other test failed under leaps, `test_the_wait_runs_from_the_last_trainers_request_while_its_worker_is_paused` in `tests/test_one_fault.py`. A request is stamped by the wall clock, so
`wait_s` takes in a leap, and the test bounded it by the monotonic clock. It now bounds it by the wall clock, and passed 10 of 10 with a leap every 0.4 s.

The whole Python suite but for the slow tests then ran with a leap every 8 s, and the 402 tests of faults, masters, stores, clients and Ray with one every second. No leap failed any.
