# The baseline, and where we stand against it

**The baseline is commit `6aadb5f`**, the first that ran a job from corpus to trainer. It already had all four schemes, since they
share one data path, so later commits differ from it in robustness, CPU and memory, and not in bytes.

`SCALED` below is `reshuffle bench --workers 240 --samples 57600 --sample-size 125000 --rate 800Mbit --epochs 13`. All machines
are AMD EPYC VMs with one virtual disk (ext4) under all 240 workers. Every sample was checked in every run.

## Against the baseline

`SCALED`, three runs of each in turn on one otherwise idle machine of 32 cores.

| commit | gain | median period, s | worst period, s | workers' CPU, s | sender's memory |
|---|---|---|---|---|---|
| `6aadb5f` | 6.29 | 15.27, 13.80, 12.88 | 17.00, 16.04, 14.55 | 518, 442, 400 | 166 to 173 MB |
| `717252a` | 6.29 | 13.54, 13.57, 12.75 | 16.53, 15.05, 14.85 | 417, 420, 372 | 47 MB |

The periods do not differ by more than the baseline's own spread, and **all are far above the 11.39 s that the bytes need**.
On another machine of the same kind, `4ce8559` gave a median of 11.60 s in each of three runs, and worst periods of 12.16, 12.28
and 12.20 s: 8 epochs of 36 were over the aim of 12.0 s.

## Why some epochs are slow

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

The aim of *every* period under 12.0 s is therefore not met on these disks. Untried: syncing on a second thread, so that a worker goes
on decoding during a slow write, and writes aligned to pages.

## The four schemes on the scaled job

`SCALED --scheme S` at `717252a` on 8 cores, one run each (5 epochs for `uncoded`); for `ring`, the 32-core runs above.

| scheme | first epoch | link bytes | gain, mean and last | median period | `plan` is off by |
|---|---|---|---|---|---|
| `uncoded` | 72.5 s | 7,189 MB | 1.00, 1.00 | 72.2 s | under 0.01% |
| `structured` | 72.8 s | 3,679 MB | 1.95, 1.95 | 37.6 s, at worst 2.7% over its bytes | under 0.01% |
| `lookahead` | 72.4 s | 1,498 MB | 4.79, 4.77 | 15.3 s | under 0.01% |
| `ring` | 72.3 s | 1,139 MB | 6.29, 6.29 | 11.6 s | under 0.01% |

Only `ring` was run at this size on the baseline commit itself.

## `structured` against the papers' optimum

`reshuffle bench --scheme structured --workers K --samples N --sample-size 16000 --spare S --epochs 6`, with N = 4,000 K: the worst epoch's payload, in slices.

| K, spare | 4, 0 | 4, 1 | 4, 2 | 8, 2 | 16, 2 |
|---|---|---|---|---|---|
| measured | 1.51 | 0.69 | 0.27 | 1.32 | 3.69 |
| optimum for the worst shuffle | 3 | 1 | 0.33 | 1.67 | 4.33 |

## Other jobs

At `717252a` on 8 cores, three seeds each unless it says otherwise.

| flags for `reshuffle bench` | gain | period |
|---|---|---|
| `--workers 1000 --samples 120000 --sample-size 32000 --rate 426.67Mbit --epochs 9` | 6.30 | median 12.17 to 12.36 s, worst 12.46; up in 3.9 s; worker 10 MB, master 19 MB |
| `--workers 240 --samples 240000 --sample-size 16000 --sigma 1 --rate 427Mbit --epochs 7` | 5.90 | median 14.3 to 14.5 s, where the bytes need 12.1 |
| `--workers 240 --samples 57600 --sample-size 32000 --rate 205Mbit --epochs 6 --first-epoch 1000`, one run | 6.28 | 11.62 s, worst 11.63 |
| `--workers 240 --samples 18000000 --sample-size 64 --epochs 4` | 2.4 | median 43 to 48 s, worst 79 |
| the same with `--epochs 3`, at `4ce8559` on 32 cores | 2.54 | 17.0 to 19.9 s; the first epoch 46 to 52 s; master 11 MB |

The second row is limited by the shared disk: at 1 Gbit/s it took 10.4 s on disk and 5.9 s with stores in memory. Streams go from large
samples to small, so the small writes all come at the end; mixing the sizes is untried.

With 18 million samples the first period was 70 s on 8 cores. The largest single cost was a worker recomputing its horizon over
300,000 samples every 20 ms; others were two `open` calls for each read by a trainer, and a B-tree of held samples. After those it was 36 to 42 s.

## What faults cost

`benchmarks/faults.py` at `717252a` on 8 cores; each figure is one run, against that run's own fault-free epochs.

| fault | link bytes | time | six epochs later, the worse of bytes and time |
|---|---|---|---|
| 1% loss | 1.039x | 1.04x | 1.000x |
| 1% loss, 1 MB samples, 24 workers | 1.020x; `plan` off by 0.02% | 1.03x | 1.000x |
| a worker wiped | 1.030x, 1.030x | 1.09x, 1.04x | 1.000x, 1.007x |
| a worker paused for a period | 1.000x | the others 0.99x | **1.046x** |
| the master killed | 1.010x, 1.009x | 1.1 s, 0.7 s more | 1.000x, 1.000x |
| the master killed, with a standby | 1.000x | 3.3 s more | 1.000x |
| a worker leaves (1.33% of samples move) | 1.106x, 1.106x | 1.17x, 1.09x | **1.083x**, 1.000x |
| a worker joins (1.33%) | 1.105x, 1.105x | 1.13x, 1.13x | 1.018x, 1.000x |
| 1,000 workers: loss, a wipe and a master crash at once | 1.070x, 1.071x, 1.069x | 1.08x in all three | 1.000x, 1.006x, 1.000x |

The two in bold miss the aim of 1.03. The pause cost no extra bytes in any epoch, so its miss is in time; fault-free periods on those
machines vary by as much, but that does not prove it noise.
