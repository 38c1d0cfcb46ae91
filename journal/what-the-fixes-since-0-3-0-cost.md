# What the fixes since 0.3.0 cost

Release builds of 0.3.0 and of 5a15d16e took turns on an idle machine with 32 cores, three runs each. Times are the median and the range.

| `reshuffle bench` | 0.3.0 | 5a15d16e | gain, both |
|---|---|---|---|
| The data path: `--workers 16 --samples 9600 --sample-size 125000 --epochs 4` | 5.08 s (4.80 to 5.31) | 4.99 s (4.82 to 5.17) | 5.944 |
| The barrier: `--workers 8 --readers 8 --samples 800 --sample-size 4000 --epochs 200` | 5.25 s (5.14 to 5.58) | 5.36 s (5.23 to 5.44) | 5.621 |

Neither difference is outside the range of 0.3.0.
The scaled job, `--workers 240 --samples 57600 --sample-size 125000 --epochs 3`, sent 1.14 GB an epoch at both 0.3.0 and 54b33e9d. Its gain was 6.306 in three runs before, and 6.305 to 6.306 after.

After [long keys were packed](bugs/workers/long-keys-took-the-spare.md), by the same method:

| `reshuffle bench --epochs 3` | 0.3.0 | 47e25bb5 | gain, both |
|---|---|---|---|
| `--workers 16 --samples 9600 --sample-size 125000` | 4.48 s (4.01 to 4.79) | 4.40 s (4.30 to 4.78) | 5.937 |
| `--workers 8`, a million JSONL rows of 208 bytes under keys of about 85, with indexing | 11.9 s (11.3 to 12.2) | 8.2 s (8.0 to 8.4) | 3.025 |

Why the second got faster was not traced.

After the fixes to rounds and mixtures, with the stores in memory:

| job | 0.3.0 | 0a517e40 | gain, both |
|---|---|---|---|
| The data path | 2.04 s (2.02 to 2.82) | 2.15 s (2.07 to 2.16) | 5.944 |
| The barrier | 3.19 s (3.19 to 3.30) | 3.31 s (3.22 to 3.32) | 5.622 |
| The scaled job | 12.6 s (11.9 to 15.0) | 12.4 s (12.4 to 12.8) | 6.306 |

The barrier's median is just above the range of 0.3.0, by 0.6 ms an epoch over its median.

Shortly before 0.4.0, likewise, on a machine that was less quiet:

| job | 0.3.0 | 6443c3fd | gain, both |
|---|---|---|---|
| The data path | 2.47 s (2.27 to 3.38) | 2.31 s (2.26 to 2.40) | 5.944 |
| The barrier | 3.42 s (3.29 to 3.42) | 3.43 s (3.32 to 3.54) | 5.622 |
| The scaled job | 14.6 s (13.6 to 17.1) | 15.2 s (13.7 to 15.3) | 6.306 |

The ranges overlap in each.

Multicast, peers, rounds, indexing and the loaders were not timed.
