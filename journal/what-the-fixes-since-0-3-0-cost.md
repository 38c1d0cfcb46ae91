# What the fixes since 0.3.0 cost

Release builds of 0.3.0 and of 5a15d16e took turns on an idle machine with 32 cores, three runs each. Times are the median and the range.

| `reshuffle bench` | 0.3.0 | 5a15d16e | gain, both |
|---|---|---|---|
| The data path: `--workers 16 --samples 9600 --sample-size 125000 --epochs 4` | 5.08 s (4.80 to 5.31) | 4.99 s (4.82 to 5.17) | 5.944 |
| The barrier: `--workers 8 --readers 8 --samples 800 --sample-size 4000 --epochs 200` | 5.25 s (5.14 to 5.58) | 5.36 s (5.23 to 5.44) | 5.621 |

Neither difference is outside the range of 0.3.0.
The scaled job, `--workers 240 --samples 57600 --sample-size 125000 --epochs 3`, sent 1.14 GB an epoch at both 0.3.0 and 54b33e9d. Its gain was 6.306 in three runs before, and 6.305 to 6.306 after.

Multicast, peers, rounds, indexing and the loaders were not timed.
