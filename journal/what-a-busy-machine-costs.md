# What a busy machine costs

Both were found by [tests on a loaded machine](one-rig.md). Neither is fixed. `tests/test_busy_machines.py` has an expected failure for each.

## Multicast sends over 1.05 passes

A worker that stands still lets its socket overflow, and what it lost crosses the link again. Senders wait only when several workers are behind. Two rules were tried in `Workers::is_congested`.
Below are the first epoch's passes for 60 MB, three workers and 200 Mbit/s, one run each. With no pause it is 1.014.

| senders wait for | a pause of 0.6 s | of 2 s | one that lasts: the others are whole after |
|---|---|---|---|
| several, as it is | 1.13 | 1.35 | 1.3 s |
| any one that has moved in the last second | 1.014 | 1.34 | 2.2 s |
| any one that is 1 MiB behind | 1.014 | 1.014 | not in 20 s |

The last keeps the bytes, but lets one frozen machine stop the stream and all fetches. The second helps only with short pauses. And a worker behind a slow port is always behind and always moving, so it would set everybody's pace, against the guide's promise.
Senders must stop within one socket's worth of bytes, and cannot know by then which it is. Neither was kept.

## Between peers, senders step in for a busy owner

The guide promises that senders step in for an owner that is silent for 8 s, or far slower than most. An owner with no core is just that, and no caller can know that it will soon have one.

| attempt | the 16 seeds from 3,000,000,000 |
|---|---|
| No help for a slow owner | 12 fail, some as stuck |
| Help only at eight times slower, and not in the tail | They pass, but [the slow port's period](slow-owners.md) rests on that rule, and the 8 s stay |

Neither was kept. It is rare: with one of six owners stopped again and again for 0.5 or 0.9 s, at a load of over 100 on 32 cores, senders sent nothing in four runs. The test has to stop it for 12 s.
