# The baseline, and where we stand against it

**The baseline is commit `6aadb5f`**, the first that ran a job from corpus to trainer. It already had all four schemes, since they
share one data path, so on the scaled job later commits differ from it in time, CPU and memory, and not in bytes.

`SCALED` below is `reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 13`. All machines
are AMD EPYC VMs with one virtual disk (ext4) under all 240 workers. Every sample was checked in every run.

## Against the baseline

`SCALED`, three runs of each in turn on one otherwise idle machine of 32 cores. The bytes need 11.39 s.

| commit | gain | median period, s | worst period, s | over 12.0 s | workers' CPU, s | sender's memory |
|---|---|---|---|---|---|---|
| `6aadb5f` | 6.29 | 15.87, 13.64, 13.08 | 17.81, 15.87, 15.32 | 29 of 36 | 556, 411, 399 | 164 to 174 MB |
| `2136071` | 6.29 | 11.51, 11.49, 11.50 | 12.31, 12.13, 12.52 | 10 of 36 | 283, 276, 276 | 61 to 63 MB |

That kind of machine has [a disk that stalls](a-disk-that-stalls.md), where a bare loop of the same writes takes up to 15.1 s an epoch. On others of
them the worst periods were 12.9 to 13.2 s at `08428c4`, and 12.2 to 12.5 s at `8b1d90b`. Elsewhere, with a seed a run:

| machine, commit | median period, s | worst period, s |
|---|---|---|
| one of 32 cores, three runs, `2136071` | 11.42, 11.42, 11.42 | 11.50, 11.50, 11.44 |
| three of 8 cores, `96e4849` | 11.61, 11.71, 11.72 | 11.998, 11.95, **14.83** |
| three others of 8 cores, `8b1d90b` | 11.57, 11.60, 11.59 | 11.72, 11.73, 11.68 |

**So the aim of every period under 12.0 s is met in eight of these nine runs, and in none of the three on the first machine.**

Before the disk was understood, `717252a` could not be told from the baseline: medians of 12.75 to 13.57 s, and 16.53 s at worst.

### Since copies are postponed

[Letting the slice go first](a-disk-that-stalls.md#so-not-all-of-them) took most of those misses away. The gain is 6.29 in every row.

| machine, commit | median period, s | worst period, s | over 12.0 s |
|---|---|---|---|
| 32 cores with a disk that stalls, `a30ca40` | 11.54, 11.58, 11.49 | 11.91, **12.53**, **12.91** | 4 of 36 |
| the same in turn, `5140d0e` | 11.50, 11.49, 11.57 | 11.997, 11.92, 11.88 | 0 of 36 |
| another such, `288608a`, `--epochs 11` | 11.50, 11.48, 11.48 | 11.67, 11.75, **14.27** | 1 of 30 |
| three of 8 cores, `288608a` | 11.69, 11.70, 11.67 | **13.61**, 11.85, 11.76 | 2 of 36 |
| two of those again, `--epochs 46` | about 11.65 | 11.96, **12.19** | 2 of 90 |
| one of 32 cores, `9e8cd28`, two runs | 11.42, 11.41 | 11.53, 11.60 | 0 of 24 |

[What is still late](a-disk-that-stalls.md#what-is-still-late) says what is known of the rest. The other jobs below, at `288608a` on three machines of 8 cores: 1,000 workers had medians of 11.91 to
12.00 s and 12.12 at worst, were up in 3.8 s, and took 12 MB a worker. 18 million samples took 23.3 to 30.1 s, and a new master 3.3 to 5.5 s. At `9e8cd28`, in one run on 32 cores, three faults at once
among 1,000 workers cost 1.07 times the bytes and 1.09 times the time.

### All the aims of `ring` on one commit

At `9b70aa8`, on one idle machine of 32 cores, with seeds from 11 up that nothing was tuned on.

| flags for `reshuffle bench` | gain | measured | aim |
|---|---|---|---|
| `SCALED`, three runs | 6.295 | worst periods 11.49, 11.49, 11.82 s; `plan` is off by 0.003% | 6.15; 12.0 s; 2% |
| the same on 8 of the cores, one run | 6.295 | worst period 11.71 s | |
| `SCALED --train-s 15 --discard`, 7 epochs, three runs | 6.27 | worst wait 0.002 s | 1 s |
| `SCALED --train-s 15 --disk 120MB`, 6 epochs, one run | 6.30 | worst wait 0.002 s | 1 s |
| `SCALED --scheme lookahead`, 6 epochs, one run | 4.81 | worst period 15.09 s | 4.5 |
| `--workers 240 --samples 240000 --sample-size 16000 --sigma 1 --rate 427Mbit --epochs 6`, one run | 6.14 | worst period 11.87 s, where the bytes need 11.67 | 5.3 |

Nothing since `9e8cd28` was aimed at the late epochs of shared machines above, and they were not tried again.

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

Only `ring` was run at this size on the baseline commit itself. With `--sample-size 24000`, and 2, 3, 4 and 5 epochs, all four were: three seeds, each commit in turn,
on one idle machine of 32 cores. These are mean periods in seconds. The gains were the same for both commits, to 0.2%.

| scheme | gain | the bytes need | `6aadb5f` | `9b70aa8` |
|---|---|---|---|---|
| `uncoded` | 1.00 | 13.83 | 13.93, 13.89, 13.93 | 13.84, 13.83, 13.84 |
| `structured` | 1.94 | 7.09 | 7.44, 7.42, 7.42 | 7.25, 7.22, 7.22 |
| `lookahead` | 4.82 | 2.85 | 3.18, 3.20, 3.21 | 2.95, 2.95, 2.95 |
| `ring` | 6.28 | 2.19 | 2.71, 2.61, 2.77 | 2.25, 2.25, 2.24 |

## `structured` against the papers' optimum

`reshuffle bench --scheme structured --workers K --samples N --sample-size 16000 --spare S --epochs 6`, with N = 4,000 K: the worst epoch's payload, in slices.

| K, spare | 4, 0 | 4, 1 | 4, 2 | 8, 2 | 16, 2 |
|---|---|---|---|---|---|
| measured | 1.51 | 0.69 | 0.27 | 1.32 | 3.69 |
| optimum for the worst shuffle | 3 | 1 | 0.33 | 1.67 | 4.33 |

## Other jobs

At `96e4849`, three runs each on three machines of 8 cores, with seeds 1 to 3, unless it says otherwise.

| flags for `reshuffle bench` | gain | period |
|---|---|---|
| `SCALED` | 6.29 | median 11.61, 11.71, 11.72 s; worst 11.998, 11.95, **14.83**; 2 of 36 over 12.0 |
| `--workers 1000 --samples 120000 --sample-size 32000 --rate 426.67Mbit --epochs 9` | 6.30 | median 11.88 to 11.98 s, worst 12.07; up in 1.5 to 1.8 s; worker 11 MB, master 21 MB |
| `--workers 240 --samples 240000 --sample-size 16000 --sigma 1 --rate 427Mbit --epochs 7` | 6.13 | median 12.17 to 12.25 s, worst 12.34, where the bytes need 11.7; it was 14.3 to 14.5 s at `717252a` |
| `SCALED --scheme lookahead`, 5 epochs | 4.81 to 4.82 | median 15.3 to 15.4 s, worst 15.5 |
| `SCALED --train-s 15 --discard`, 7 epochs | 6.23 to 6.25; 6.14 to 6.17 over 13 epochs at `8b1d90b` | worst waits of 0.22, **1.05** and under 0.01 s; 15 of 18 under 0.1 s |
| `SCALED --train-s 15 --disk 120MB`, 7 epochs, a quarter of the stores on a second file system for want of room | 6.30 | worst wait 0.01 s |
| `--workers 240 --samples 57600 --sample-size 32000 --rate 205Mbit --epochs 6 --first-epoch 1000`, one run at `717252a` | 6.28 | 11.62 s, worst 11.63 |
| `--workers 240 --samples 18000000 --sample-size 64 --epochs 3` | 2.65 | 24.3 to 32.4 s; the first epoch 77 to 89 s (58 to 75 s on other machines at `8b1d90b` and `40755d5`); master 11 MB, 6 files a worker |

**The figures in bold miss their aims** of 12.0 s and 1 s. The slow epochs had the same bytes as the others. In the two of `SCALED` (12.51 and 14.83 s, one after
the other) workers fell silent and were heard again within a second, as they would on [a disk that stalls](a-disk-that-stalls.md). The disk was not traced, so that is a guess.

On one machine of 32 cores the job of 1,000 workers once missed its 13 s, with 12.07 to 13.77 s at `613bc34`. Part of that, at least, was
[a thread for each slice](a-client-that-holds-nothing.md) in `bench`'s trainers. At `2136071` three runs there had medians of 11.55 to 11.62 s, and 11.64 at worst. On another such machine,
three runs of 7 epochs in turn, the medians went from 11.79, 11.87 and 11.85 s (`c2f45f7`) to 11.67, 11.72 and 11.79 s (`96e4849`), so there the slowdown had been small.

With those 18 million samples, a replacement master has the stream moving again after 3.1 to 4.7 s (`benchmarks/resume.py`, six replacements on three machines).

That job took 43 to 48 s at `717252a`, and 57 to 63 s once there were cohorts, until [tiny samples](tiny-samples.md) were looked into. On the way I left cohorts out for
them, on the strength of a profile with stores in memory; on a disk that took 84 to 117 s.

With 18 million samples the first period was 70 s on 8 cores. The largest single cost was a worker recomputing its horizon over
300,000 samples every 20 ms; others were two `open` calls for each read by a trainer, and a B-tree of held samples. After those it was 36 to 42 s.

## What faults cost

`benchmarks/faults.py` at `96e4849`, each row on three machines of 8 cores with `RESHUFFLE_SEED` 1 to 3. Each figure is one run, against that run's own fault-free epochs.

| fault | link bytes, at worst | time | six epochs later, the worse of bytes and time |
|---|---|---|---|
| 1% loss | 1.038x | 1.04x, **1.33x**, 1.09x | 1.004x at worst |
| 1% loss, 1 MB samples, 24 workers | 1.026x; `plan` off by under 0.1% | 1.02x in all | 1.002x |
| a worker wiped | 1.029x | 1.03x, 1.03x, 1.02x | 1.004x |
| a worker paused for a period | 1.001x | the others 0.995x, 1.045x, 1.050x | 1.004x |
| the master killed | 1.008x | up to 0.31 s more | 1.000x |
| the master killed, with a standby | 1.000x | 2.8 to 2.9 s more | 1.000x |
| a worker leaves (1.24 to 1.28% of samples move) | 1.101x | 1.12x, 1.09x, 1.10x | 1.000x |
| a worker joins (the same) | 1.104x | 1.10x in all | 1.003x |
| 1,000 workers: loss, a wipe and a master crash at once | 1.070x | 1.08x, 1.10x, 1.09x | 1.000x |

**The figure in bold misses the aim of 1.10.** It is one epoch of 15.7 s; the other eleven with loss took 12.0 to 12.9 s for the same bytes. The cause is not known.
The pause row is at its aim of 1.05 with nothing to spare. At `8b1d90b` these two rows were at most 1.02x and 0.99x, on other machines.
There, one run was still at 1.034x in time six epochs after a worker left, on a machine whose epochs then took 11.6 to 13.2 s for the same bytes.

At `08428c4` a machine with a slow disk paid 1.061x the bytes and 1.26x the time for 1% loss, because [repairs had a timer](parity-against-resending.md).
