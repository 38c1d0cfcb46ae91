# Tests met each other's ports and process ids

**How it showed.** In one run of CI, a standby in `test_a_woken_master_steps_down_and_its_followers_find_the_new_one` logged its start and then never answered. Found by the test suite.

**Cause.** Not known for sure. The standby had bound both its ports, so neither was taken, and it gave no error. That is how a signal from outside looks, and one test did signal nodes that it had killed before.
Ids wrap within seconds under CI, and a signal to any thread's id reaches its process. The same steps did not show it again in 1,754 runs, nor the whole test in 96.
In one of those runs the standby exited with 2, since its port was in use in spite of the claim. Other programs ran beside it, which make no such claims.

Reading the rigs showed two ways in which tests could still meet.
- `Cluster` spared only the ids of nodes that it had killed, and not of those that had exited by themselves.
- A launch's `--port` is claimed only by its head. Once that is lost, the other machines dial a port that another test's master may be given, whose job has the same corpus and names.

**Fix.** `Cluster` knows a node by its id and its start time. Launches take their ports from a range of their own. And a test's log now says how a restarted node had ended, which would have settled this.

**Cost.** None: only tests changed.

**Later,** a `run` vanished once in the test of a newcomer that is removed and comes again, and not again in 74 runs under load. The cause is unknown. The product signals only its own children, before it has reaped them.
The search found another fault: `test_torchrun_trains_through_a_dead_master_and_leaves_a_report` failed if the id of the master that it had killed was in use again by its end. It now goes by the start time too.

**Then we read every place that sends a signal.** The cause of that `run`'s end is still unknown, but these could reach a stranger:
- `tests/test_ray.py` and `tests/test_open_bugs.py` killed a process group after reaping its leader, and `benchmarks/soak.py` could. The tests now kill it first. The soak kills the group only of a trainer that is still alive, so it leaves the loaders of one that ended by itself.
- Tests signalled ids that they had listed earlier, at times seconds earlier, and `family` could follow an id that had passed on. A listed id is now a `Pid`, which knows its start time and signals through a pidfd.

The check of promises has a namespace of ids to itself. `tests/test_rigs.py` gives an id to a second process, which the signal must miss.
