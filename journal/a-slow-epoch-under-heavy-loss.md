# A slow multicast epoch under heavy loss

A tester of the transports once saw an epoch not end within 90 s, with 30 to 80% loss at all workers and samples of 1.5 MB.

Ten runs of about 50 s on a bridge, with five workers at 200 Mbit/s, showed no hang. But one or two early epochs took up to 34 s, where most later ones took under 5 s.

**Cause.** The sender [cuts its rate to see whether that cures the loss](bugs/transports/congestion-was-put-up-with.md), here to as little as a thirtieth. Only newly announced frames can show that it does not. But the repairs of what went at the full rate come first, at the low one. One more cut would explain 90 s.

Two changes were tried. Each figure of the first column is one run. The others are gains behind a switch of 100 Mbit/s, in three and six runs.

| option | longest epoch at 60%, 70% and mixed loss | two senders | four senders |
|---|---|---|---|
| as it is | 22, 34 and 8 s | 5.1 to 5.4 | 3.6 to 4.9 |
| while cuts are on trial, the stream goes before repairs | 61, 10 and 18 s | 5.2 to 5.5 | not run |
| what goes over a connection keeps only to `--rate`, since TCP backs off by itself | 3, 10 and 5 s | 5.1 to 5.7 | 4.6 to 5.4 |

The first failed. The second, a change to `LinkQueue::due_at`, was built again and met more jobs. Gains are of three runs each.

| | as it is | with it |
|---|---|---|
| the script's longest epoch | 49, 14 and 9 s | about 3 s in six runs, and 10 s in two |
| gain behind that switch, with no `--rate` | 3.4 to 5.3 | 4.9 to 5.4 |
| with all ports at 10 Mbit/s | 3.9 to 4.0 | 3.9 to 5.7 |
| the same with no `--rate` | 3.5 to 5.3 | 3.4 to 3.9 |
| with one port at 5 Mbit/s | 4.8 | 4.7 to 4.8 |

It did no harm that these show, but the script still failed in two runs of eight. So it is no fix, and is not in. It has not met the simulation.

**Expected failure.** `tests/bugs/disk/a_multicast_epoch_is_slow_once_heavy_loss_begins.py`. Loss that is there from the job's start did not show it in two runs: the epochs after the first took under 2 s.
