# The baseline, and where we stand against it

**The baseline is commit `6aadb5f`**, the first that ran a job from corpus to trainer. It already had all four schemes, since they
share one data path, so on the scaled job later commits differ from it in time, CPU and memory, and not in bytes.

`SCALED` below is `reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 13`. All machines
are AMD EPYC VMs with one virtual disk (ext4) under all 240 workers. Every sample was checked in every run.

## Against the baseline

`SCALED`, three runs of each in turn on one otherwise idle machine of 32 cores. The bytes need 11.39 s.

| commit | gain | median period, s | worst period, s | over 12.0 s | workers' CPU, s | sender's memory |
|---|---|---|---|---|---|---|
| `6aadb5f` | 6.29 | 14.11, 12.10, 12.17 | 16.99, 14.37, 13.64 | 23 of 36 | 494, 362, 340 | 164 to 171 MB |
| `08428c4` | 6.29 | 11.77, 11.54, 11.60 | 12.96, 13.21, 12.92 | 11 of 36 | 291, 291, 290 | 59 to 63 MB |

On three machines of 8 cores, a seed each, `08428c4` gave medians of 11.71, 12.00 and 11.74 s, and worst periods of 11.88, 12.07 and 12.08 s.
**The aim of every period under 12.0 s is met in one run of these six.** What is left is the shared disk's [slow state](writing-in-runs.md).

Before that was understood, `717252a` could not be told from the baseline: medians of 12.75 to 13.57 s, and 16.53 s at worst.

## The first search for the slow epochs

The bytes are the same in every epoch, and the best epochs take 11.5 s everywhere.

- First guess: the disk cannot take 630 MB/s. A bare loop that overwrote 7.2 GB in 240 files with `fdatasync` ran at over 2 GB/s. That
  was on a third machine, with a third of the footprint, so it does not clear the disk, but it is not a plain limit on rate.
- With stores in memory (`TMPDIR=/dev/shm`, half the samples), all 18 epochs of three runs were within 4% of their bytes' time.
- Watching `/sys/block/vda/stat` on 8-core machines, slow epochs came with seconds in which a write took 10 to 100 ms instead of 1, and
  throughput fell as low as 36 MB/s. These are virtual disks, and we could not see what else their hosts were doing.
- The same trace showed a burst of about 300 MB at the end of every epoch. Workers synced once a second, so half a second of
  everybody's data was still to be written while the link stood idle.

So I had workers sync every 150 ms during the last eighth of the stream, and ran both builds in turn on seven 8-core machines, 7 epochs
after the first each. The machines' medians averaged 11.81 s before and 11.78 s after, and the worst epochs were 12.16 and 12.56 s. That
is no gain, and it was dropped.

It could not help, since the disk's limit was [scattered writes](writing-in-runs.md), which the bare loop did not make.

## The four schemes on the scaled job

`SCALED --scheme S --seed N` at `08428c4` on three machines of 8 cores, a seed each, with 3, 5, 7 and 13 epochs.

| scheme | gain | median periods, s | worst, s |
|---|---|---|---|
| `uncoded` | 1.00 | 72.2, 72.3, 72.2 | 72.3 |
| `structured` | 1.95 | 37.7, 37.9, 38.0 | 38.3 |
| `lookahead` | 4.80 | 15.6, 15.6, 15.3 | 15.8 |
| `ring` | 6.29 | 11.7, 12.0, 11.7 | 12.1 |

At `717252a` the first epoch took 72.3 to 72.8 s under all four, and `plan` was off by under 0.01% of the bytes.

Only `ring` was run at this size on the baseline commit itself.

## `structured` against the papers' optimum

`reshuffle bench --scheme structured --workers K --samples N --sample-size 16000 --spare S --epochs 6`, with N = 4,000 K: the worst epoch's payload, in slices.

| K, spare | 4, 0 | 4, 1 | 4, 2 | 8, 2 | 16, 2 |
|---|---|---|---|---|---|
| measured | 1.51 | 0.69 | 0.27 | 1.32 | 3.69 |
| optimum for the worst shuffle | 3 | 1 | 0.33 | 1.67 | 4.33 |

## Other jobs

At `08428c4` on three machines of 8 cores, a seed each, unless it says otherwise.

| flags for `reshuffle bench` | gain | period |
|---|---|---|
| `--workers 1000 --samples 120000 --sample-size 32000 --rate 426.67Mbit --epochs 9` | 6.30 | median 12.30 to 12.51 s, worst 12.73; up in 6.1 s; worker 12 MB, master 21 MB |
| `--workers 240 --samples 240000 --sample-size 16000 --sigma 1 --rate 427Mbit --epochs 7` | 6.13 | median 12.5 to 12.6 s, where the bytes need 11.7; it was 14.3 to 14.5 s at `717252a` |
| `--workers 240 --samples 57600 --sample-size 32000 --rate 205Mbit --epochs 6 --first-epoch 1000`, one run at `717252a` | 6.28 | 11.62 s, worst 11.63 |
| `--workers 240 --samples 18000000 --sample-size 64 --epochs 4` | 2.6 | median 84 to 117 s, worst 126 |
| the same with 370e354 undone, as it now is; two machines | 2.6 | 57 to 63 s; the first epoch 135 and 163 s |
| that on 32 cores, one run | 2.64 | 24 to 29 s; the first epoch 96 s; master 12 MB |

The last rows hold a mistake and a loss. Cohorts cost tiny samples CPU, so I left them out there on the strength of a profile with stores in
memory; on a disk that was far slower (112 to 119 s on 32 cores), for a reason that I did not find. And this job has got slower since `717252a`, where it took 43 to 48 s on 8 cores and 17 to 20 s on 32.
Side by side on a quarter of it, `b5a1cd1` took 11 to 14 s an epoch and the later code 12 to 17. Workers use a quarter more CPU, spread over
the planner and the cohorts' accounts. Both have been [looked into since](tiny-samples.md).

With 18 million samples the first period was 70 s on 8 cores. The largest single cost was a worker recomputing its horizon over
300,000 samples every 20 ms; others were two `open` calls for each read by a trainer, and a B-tree of held samples. After those it was 36 to 42 s.

## What faults cost

`benchmarks/faults.py` at `08428c4` on three machines of 8 cores; each figure is one run, against that run's own fault-free epochs.

| fault | link bytes | time | six epochs later, the worse of bytes and time |
|---|---|---|---|
| 1% loss | 1.038x, 1.038x, **1.061x** | 1.03x, 1.02x, **1.26x** | 1.000x in all |
| 1% loss, 1 MB samples, 24 workers | 1.018x to 1.019x; `plan` off by 0.1% | 1.02x, 1.02x, 1.04x | 0.999x |
| a worker wiped | 1.029x | 1.02x, 1.00x, 1.10x | 1.000x |
| a worker paused for a period | 1.000x | the others 0.98x to 0.99x | 1.000x |
| the master killed | 1.009x | 0.02 to 0.16 s more | 1.000x |
| the master killed, with a standby | 1.000x | 3.2 to 3.8 s more | 1.007x at worst |
| a worker leaves (1.30% of samples move) | 1.102x | 1.08x, 1.10x, 1.13x | 1.000x |
| a worker joins (1.30%) | 1.104x | 1.08x, 1.09x, 1.08x | 1.000x, 1.000x, **1.037x** |
| 1,000 workers: loss, a wipe and a master crash at once | 1.070x | 1.10x, 1.10x, 1.12x | 1.023x at worst |

Those in bold miss their aims (1.05, 1.10 and 1.03), and are all from the machine whose fault-free epochs were slowest. The join's miss is in
time alone. The lossy epoch also sent more bytes, which a slow disk should not cause: workers that the disk held up asked for
repairs again. That has [since been mended](parity-against-resending.md#a-slow-disk-made-repair-dear).
