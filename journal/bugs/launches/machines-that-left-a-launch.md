# Machines that left a launch ended it, or could not come back whole

Found by a tester of `run`. The tests are in `tests/test_launch_comebacks.py`.

| how it showed | cause | fix |
|---|---|---|
| An evicted machine gave up, and ended the launch everywhere. One whose command had failed over its eviction kept all machines from rejoining. | The head did not know who the members were. | Its own machine passes on what the leader says, and only members count. |
| A machine was lost while ranks waited in a collective, and `run` never ended. | A loss was timed only while a trainer asked for something. | A member whose worker and `run` are both silent is always timed. |
| A machine rejoined with no sender, and the head's loss then ended the launch. | Only masters were handed on. | A late machine fills any vacant sender and relay. One that refuses its input is only tried again, since the launch has been doing without it. |
| Standby masters did not outlive the head's relay. | `--relays` was 1. | Each machine with a master and a sender has one. |
| A launch that outlived its head left no report. | Only the first master's machine wrote it. | If that is away, the leader's does. |

**Cost.** A late sender has no share, so it stages the whole corpus. Commands that no longer need a lost machine, as in a long last evaluation, are stopped all the same unless it is evicted.
