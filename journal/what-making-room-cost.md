# What making room cost

**The question.** The job record got named fields, the worker's cache was split, and nodes are started from typed settings. None of that should change a job's bytes or period.

Release builds of 0.4.0 and of 5702750d took turns on an idle machine with 32 cores, three runs each, with the stores in memory. Each figure is a run's median period after the first epoch, and all three runs are given.

| `reshuffle bench` | 0.4.0 | 5702750d |
|---|---|---|
| The scaled job: `--workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 4` | 11.503, 11.498, 11.505 s | 11.490, 11.497, 11.505 s |
| its link bytes an epoch | 1,136.88 to 1,136.89 MB | 1,136.88 to 1,136.89 MB |
| `--transport peers --workers 16 --samples 1000000 --sample-size 500 --epochs 4` | 0.572, 0.478, 0.459 s | 0.453, 0.453, 0.483 s |
| `--transport peers --workers 16 --samples 8000 --sample-size 1MB --epochs 5` | 2.07, 1.20, 1.10 s | 1.13, 1.11, 1.10 s |
| The barrier: `--workers 8 --readers 8 --samples 800 --sample-size 4000 --epochs 200` | 17.0, 16.3, 15.3 ms | 14.7, 14.7, 14.9 ms |

Nothing got slower. The first run of 0.4.0 was also the machine's first, with no warm-up, so we claim no gain.
