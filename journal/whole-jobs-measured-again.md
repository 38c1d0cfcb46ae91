# Whole jobs, measured again for 0.3.0

## The problem

Most rows for whole jobs in [the benchmarks](../docs/benchmarks.md) dated from 0.1.0. Since then the pacing, the sender's threads and the control plane had been rebuilt, so a loss of speed could have gone unseen.

## What we found

Each row ran once at b7fafaee, up to three jobs at a time on 32 cores. The link bounds them all, so they disturb each other little. Old and new did not run in turn, so this shows no gain; it only looks for losses.

Bytes are within 0.5% of what they were, and median periods no longer, with one exception. `twice-a-switch`, where the sender must find the rate of a link further on, took 14.7 s and not 13.4, with 5.5% of repair.
The host withheld 400 CPU seconds during that run, against under 13 in the others, so it may be noise. The worst epoch of `wiped-worker` took 15.1 s, and not 13.2.

The earlier rows were:

```text
| scaled, `--scheme lookahead` | | 4.82 | 15.4 s | 15.6 s | 14.8 s | 8 | 3 | `3f24108` † |
| scaled, `--scheme structured`, the published layout | | 1.95 | 38.6 s | 39.1 s | 36.8 s | 8 | 3 | `3f24108` † |
| scaled, `--scheme uncoded` | 7,190 | 1.00 | 72.5 s | 72.7 s | 71.9 s | 8 | 3 | `3f24108` † |
| **`scaled`** | | 1,155.6 | 1,154.5 | **6.20** | **11.7 s** | 12.7 s | 32 | 3 | `66fa3f0` † |
| `uncoded` | the scheme | 7,265.7 | 7,260.7 | 0.99 | 73.3 s | 73.5 s | 8 | 3 | `3f24108` † |
| `mtu-1500` | the MTU, which is otherwise 9000 | 1,226.4 | 1,225.1 | 5.85 | 12.9 s | 14.4 s | 8 | 3 | `3f24108` † |
| `loss` | each port drops 1% of datagrams | 1,199.5 | 1,198.0 | 5.98 | 13.1 s | 15.1 s | 32 ‡ | 1 | `77ef632` † |
| `large` | 32 workers, 1 MB samples | 323.9 | 323.9 | 5.77 | 3.3 s | 3.4 s | 8 | 3 | `3f24108` † |
| `large-loss` | the same, and 1% lost | 330.0 | 330.1 | 5.66 | 3.4 s | 3.5 s | 8 | 3 | `3f24108` † |
| `twice-the-link` | `--rate` is twice what the senders' own link carries | 1,158.8 | | 6.19 | 13.1 s | 16.8 s | 32 ‡ | 3 | `77ef632` † |
| `twice-a-switch` | `--rate` is twice what a link further on carries | 1,194.7 | | 6.00 | 13.4 s | 14.9 s | 32 ‡ | 3 | `77ef632` † |
| `slow-ports` | ports carry 60% of the link, with 1 MB of queue | 1,161.4 | | 6.17 | 13.2 s | 17.7 s | 32 ‡ | 3 | `77ef632` † |
| `wiped-worker` | a worker is wiped in one of four epochs | 1,176.0 | | 6.10 | 12.4 s | 13.2 s | 8 | 3 | `3f24108` † |
| `killed-master` | the master is killed | 1,156.0 | | 6.20 | 12.2 s | 13.5 s | 8 | 3 | `3f24108` † |
| `killed-sender` | one of two senders is killed | 1,156.5 | | 6.20 | 12.3 s | 13.4 s | 8 | 4 | `3f24108` † |
| `thousand` | 1,000 workers, 32 KB samples, 427 Mbit/s, 127 groups | 628.8 | 622.4 | 6.10 | 12.3 s | 12.5 s | 32 | 2 | `66fa3f0` † |
| 60 workers behind a link capped by `tc`: `make fabric-peers ARGS='--workers 60 --samples 14400'` | The kernel counted at most 0.02% of the corpus on the link in a later epoch | | `1ccf381` † |
| the same with `--wipe w7` | The wipe put 0.53 slices on the link, or 0.94 with `--spare 0.1` | | `1ccf381` † |
```
