# With etcd, a launch that was cut off overwrote its successor's checkpoint

Found by a tester of launches. The same line on new machines trained to the end, and the first launch's command then saved epoch 0 over that.

**Cause.** etcd fenced releases, and not commands. A launch that is cut off looks like one whose machines have lost power.

| option | why not |
|---|---|
| wait for `--replace`, or for the old `--launch-timeout` | every requeue after a crash needs a new flag, or 15 minutes |
| end a command whose launch has lost etcd | every outage ends training, and SIGTERM itself makes a command save |
| pause it, and kill it only once a successor is known | chosen |

**Fix** (`launch/src/fence`, since rebuilt on [one claim in etcd](../../one-claim-in-etcd.md)). A command runs under a permit of 12 s. Its machine renews that if the launch's leader answers, if etcd shows no later launch, or if all of etcd's members refuse connections, since no launch begins without them.
A later launch's commands start 16 s after it has taken effect, unless it has all the machines of the last one. Its workers run meanwhile.

**Cost.** Those 16 s. While etcd is silent or has no quorum, training stands still, where it used to finish the epoch. A command that is paused when its launch ends is killed, and saves nothing.

`run` and its keeper each enforce the permit (`launch/src/pause.rs`), so that neither's pause lifts it. It runs on the clock that counts a machine's sleep.

**What is left,** which only the checkpoints' store could close:

| form | why no launcher can |
|---|---|
| a write that is under way, and the 20 ms after a whole machine wakes | The command may be frozen between the last check and its `rename`. If the kernel wakes it first, nothing of ours has run since before the successor began. |

**A refusal no longer renews the permit.** At first it did, as said above, so that an epoch could end while etcd was down. But a firewall that rejects calls sends the very same packets,
and the commands behind it overwrote their successor's checkpoints. One of the two had to give way, and a pause costs only time. The rule is now the same for every failure of etcd,
and the probe of its ports, with its exceptions for loopback and for names with several addresses, is gone. A sign from the launch's own master cannot help: behind the firewall it answers too, and does not lead.

**What the first fence got wrong,** by a tester of it:

| how it showed | fix |
|---|---|
| Any signal lifted it, also behind a cut or after a suspension. | [None does](a-signal-lifted-the-fence.md). |
| One refusing address behind etcd's name, or a worker's own loopback, counted as an etcd that is down. | All addresses must refuse, and loopback counts only beside a master. |
| A paused agent of elastic torchrun admitted no machine ever after. | Only its ranks are paused. |
| A slow call to etcd kept a machine from asking the new leader. | Each has its own thread. |
| A short outage killed a command that was saving. | It is only paused. One that is told to stop while paused is killed after 40 s. |
| The SIGCONT that `scancel` sends woke a paused command for a second, in which it saved. | It is stopped again at every look, each 20 ms. |
| A job that had once shrunk always started late. | Only the last launch's machines count. |

**Tests.** `tests/test_launch_fence.py`.
