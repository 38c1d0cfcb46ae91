# What each mechanism buys

**The problem.** The worker had been tuned on slices of 30 MB, and mechanisms that shave a tenth of a second had made it hard to change. So each
had to keep a promise, or buy 3% of bytes, period or trainers' time with 32 workers or more, 1,000 samples each or more, of 2 KB to 1 MB, and sigma 0 or 1.

| mechanism | what it buys there | verdict | last in |
|---|---|---|---|
| [keepsakes](few-workers.md) | no bytes | removed | 49cc790 |
| [the outlook](the-turn-of-an-epoch.md) | 0.13 s at most, and nothing once trainers take time | removed | 6ec8644 |
| [the leeway](how-far-the-link-may-run-ahead.md#leeway-only-when-the-stream-is-late) | 8% of the period, if trainers discard | removed, then brought back | |
| the pace | 9% of the period, if they also take only as long as the link | removed, then brought back | |
| [key packing](what-a-header-weighs.md) | 3.2% of the bytes of compressed rows; a jump within 1.05 passes at 2 KB | kept | |
| [aliases](what-a-header-weighs.md) | 0.8% of those bytes; a jump within 1.05 passes at 2 KB | kept | |

Unless it says otherwise, a time is from 8-core AMD EPYC VMs, with stores in memory, and the builds that are compared ran on the same machine. Each figure is the median of three runs, with seeds 1 to 3.
Samples of 1 MB were not timed, since 32 workers would need 96 GB. Neither mechanism that was timed depends on their size.

## Keepsakes

    reshuffle plan --workers 32 --samples 32000 --sample-size 16000

| gain | 8 workers | 16 | 24 | 32 | 32, sigma 1 | 240 |
|---|---|---|---|---|---|---|
| with | 7.07 | 6.32 | 6.20 | 6.10 | 5.88 | 6.27 |
| without | 5.52 | 5.90 | 6.03 | 6.10 | 5.88 | 6.27 |

Small jobs do lose: 8 workers send 28% more if their trainers are quick or discard, and 3% more otherwise.

## The outlook

    reshuffle bench --workers 32 --samples 32000 --sample-size 16000 --rate 1Gbit --epochs 13

| median period in s, with and without | sigma 0 | sigma 1 |
|---|---|---|
| 32 workers, 2 KB, 100 Mbit/s | 0.865, 0.880 | |
| 32, 2 KB, 1 Gbit/s | 0.133, 0.130 | |
| 32, 16 KB, 1 Gbit/s | **0.684, 0.710** | 0.717, 0.732 |
| 32, 125 KB, 2 Gbit/s | 2.675, 2.668 | 2.796, 2.806 |
| 240, 2 KB, 1 Gbit/s | **1.260, 1.389** | 1.235, 1.243 |
| 240, 16 KB, 1 Gbit/s | 5.476, 5.457 | 5.536, 5.528 |

Two of these ten pass 3%, so by the letter of the rule the outlook could have stayed. But what it saves is one round of planning and reports, 0.03 to 0.13 s,
which counts only in an epoch of about a second whose trainers take no time. Training hides it. The same two jobs, with 1 and 2 s of training:

| mean period in s, with and without | slice kept | `--discard` |
|---|---|---|
| 32 workers, 16 KB | 1.557, 1.555 | 1.017, 1.021 |
| 240, 2 KB | 3.133, 3.159 | 2.375, 2.409 |

So it helps a benchmark and no trainer, for a second plan in the worker and a second kind of report that the master had to trust. It stays out.

## The leeway and the pace

I expected slices of 1,000 samples to need neither, as luck evens out. That holds for 32 workers, where no build differed from another by 0.4% in six jobs.
It does not for 240. The link needs about 10 s for an epoch of this job:

    reshuffle bench --workers 240 --samples 240000 --sample-size 2000 --sigma 1 --rate 64Mbit --epochs 6 --train-s 13 --discard

| mean period in s (worst wait) | sigma 0, training 10 s | sigma 0, 13 s | sigma 1, 10 s | sigma 1, 13 s |
|---|---|---|---|---|
| no leeway | 10.96 (1.06) | 13.13 (0) | | 14.25 (1.60) |
| leeway, as if training took 1.25 times the link's time | 10.95 (1.00) | 13.14 (0) | 11.73 (1.69) | 13.17 (0) |
| leeway and pace | 10.32 (0.94) | 13.14 (0) | 10.62 (1.64) | 13.18 (0) |

The last row's worst waits are from the first step, before the master has a pace.

In those short runs no gain differed by 0.1%, so I took the leeway to be free, and the pace to be needless: a worker could always behave as at the quickest
pace. **That was wrong.** A copy that is given up costs its plain send only when it is due, four or more epochs later. Over epochs 5 to 12 of longer runs, one run each with seed 1:

| gain; 240 workers | 1,000 samples, sigma 1 | 1,000, sigma 0 | 240, sigma 0 |
|---|---|---|---|
| nothing given up (the first epochs) | 5.96 | 6.07 | 6.07 |
| training 2.5 to 3 times the link's time; always the quickest pace | 5.56 | 5.90 | 5.62 |
| likewise; as if training took 1.25 times the link's time | 5.88 | | 6.01 |
| training as long as the link; as if 1.25 times | 5.95, in 11.63 s | | |
| likewise; leeway and pace | 5.68, in 10.61 s | | |

The second and third rows are from a busy 32-core VM, with `--train-s 5` and a faster link, and the last two from two of the 8-core VMs. No fixed pace serves both kinds of
trainer: one costs slow trainers 7% more bytes, and the other costs quick ones 9% of their period. So both mechanisms are back. The leeway now has a file of its own, and keeps one counter.
In the rebuilt worker, the job of the command above took 13.19 s an epoch and waited 0.02 s at worst, in one run on the busy VM.

## Key packing and aliases

Rows of 2 KB are stored at about 950 bytes once compressed. The corpora are folders of 64,000 files, with keys like `data/train-00012-of-00512.parquet#12345` or like ImageNet's paths,
and each build differs by one line.

    reshuffle plan --workers 64 --corpus FOLDER --format files --epochs 4 --json

| more bytes in a steady epoch; passes for a jump | rows, 2,000 B | rows, 950 B | paths, 2,000 B | paths, 950 B |
|---|---|---|---|---|
| as it is | 1.047 | 1.099 | 1.042 | 1.088 |
| keys not packed | 1.6%; **1.0502** | **3.2%**; 1.106 | 1.4%; 1.049 | 2.8%; 1.103 |
| addresses of four bytes, with no aliases | 0.4%; **1.0512** | 0.8%; 1.108 | 0.4%; 1.046 | 0.8%; 1.096 |

I had already taken the aliases out, as 0.4% is far from 3%. But without either of the two, a jump over samples of 2 KB with such keys costs more than the 1.05 passes that are promised. Both stay.
Compressed rows are over that limit in any case, and are warned of.

## Libraries

bytesize and humantime now parse and show quantities. What is left of `units.rs` is rates, which neither knows, and numbers without a unit. Of two crates for xxh3,
twox-hash stays, because it picks vector instructions at run time.
