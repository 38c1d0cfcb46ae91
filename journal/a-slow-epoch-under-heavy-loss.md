# A slow multicast epoch under heavy loss

A tester of the transports once saw an epoch not end within 90 s, with 30 to 80% loss at all workers and samples of 1.5 MB.

Ten runs of about 50 s on a bridge, with five workers at 200 Mbit/s, showed no hang. But one or two early epochs took up to 34 s, where most later ones took under 5 s.

**Cause.** The sender [cuts its rate to see whether that cures the loss](bug-congestion-was-put-up-with.md), here to as little as a thirtieth. Only newly announced frames can show that it does not. But the repairs of what went at the full rate come first, at the low one. One more cut would explain 90 s.

Two changes were tried. Each figure of the first column is one run. The others are gains behind a switch of 100 Mbit/s, in three and six runs.

| option | longest epoch at 60%, 70% and mixed loss | two senders | four senders |
|---|---|---|---|
| as it is | 22, 34 and 8 s | 5.1 to 5.4 | 3.6 to 4.9 |
| while cuts are on trial, the stream goes before repairs | 61, 10 and 18 s | 5.2 to 5.5 | not run |
| what goes over a connection keeps only to `--rate`, since TCP backs off by itself | 3, 10 and 5 s | 5.1 to 5.7 | 4.6 to 5.4 |

The first failed. The second is promising, but is not in: it has not met slow ports, a job with no `--rate`, or the simulation. It is a change to `LinkQueue::due_at`.

**Expected failure.** `tests/bugs/disk/a_multicast_epoch_is_slow_once_heavy_loss_begins.py`. Loss that is there from the job's start did not show it in two runs: the epochs after the first took under 2 s.
