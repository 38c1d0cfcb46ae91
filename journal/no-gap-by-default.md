# No gap by default

## The problem

With a spare of 2 the layout takes 2.95 of a worker's 3 slices, so the next epoch has no room until trainers let go of this one. The dataset did not
discard unless told to. So stock trainers waited for the whole stream in every epoch, however long they trained: 9.6 s of a 9.9 s stream below.

Discarding was not the default because of restarts. A trainer that asked again for its epoch waited until *all* that it had discarded was back, up to three
quarters of a pass, and that [pushed as much of the next epoch out](going-back-and-jumping.md). Two things had to be settled: what a restart fetches, and when to discard.

## What a restart fetches

Only what is read again. Asking for the current epoch no longer waits for discarded samples, and a read that misses one fetches it with a window of those that follow.

- **The window is small, and moves.** Fetching all from the checkpoint on at once would push as much of the next epoch off a full disk, and each sample would be paid for twice.
  A window of a thirty-second of the slice is discarded again as it is read, so its room serves for the next. The segment limit counts it as taken, or the stream would fill that room in between.
- **It starts at 256 KiB and doubles with each miss,** since `dataset[0]` is not a restart.
- **Loader processes read out of step,** so one's window covers what another has just read and discarded again. Each position therefore notes the pass in which it was discarded, and the window takes only those of earlier passes.
- **Workers restart too.** Under `reshuffle run` they end with the trainers. A new worker cannot tell a discarded sample from a lost one, so its record holds the longest unbroken run of discards.
  A bitmap would serve shuffling loaders as well, but is 9 kB for the reference job, in a record that must be rewritten on a full disk. Trainers could instead say it all again,
  but a `StatefulDataLoader` does not tell the dataset where it resumes.
- **Some trainers read at random,** as mixup does, and would miss all through every epoch. After 16 misses far apart the worker ignores further discards for that slice. That is the old default, for one epoch.

## When to discard

| option | a sample's room goes to the next epoch |
|---|---|
| never | when the next epoch is asked for |
| as read | at once |
| at a checkpoint | once a checkpoint has passed it |
| when needed | when the stream, running as far ahead as it can, has no other room |
| just in time | only when the stream would otherwise end after the trainers |
| **an eighth behind** | likewise, but at most an eighth of the slice is held back |

    make bench-idle ARGS='--rows restart --sample-size 16000'

60 workers of 1,000 samples, sigma 1, a pass of 60 s and a stream of 9.9 s. Nine epochs; in the third, all trainers are killed at 70% and go back a tenth. Each run had a 4-core VM
to itself, with stores in memory. Those VMs lacked PyTorch, so a thread that reads four batches ahead stood in for the DataLoader. The figure is the idle time of the whole run after the first
release, in seconds. About 2 s of it are the loop's own. The first column is the median and the worst of three seeds, and all else is one run.

| | training 1.5 times the stream | extra passes | `--training 1.15` | `--training 2.5` | `--back 0.65` | extra passes |
|---|---|---|---|---|---|---|
| never | 79.3 (one run) | 0 | 78.9 | 79.2 | 78.5 | 0 |
| as read | 5.6, 5.8 | 0.074 | 6.4 | 3.9 | 18.2 | 0.44 |
| at a checkpoint | 8.1, 8.3 | 0.019 | 9.1 | 5.2 | 39 or more | |
| when needed | 4.7, 5.6 | 0.077 | 6.2 | 3.6 | 18.8 | 0.44 |
| just in time | 3.1, 3.1 | 0.022 | 4.3 | 2.0 | 16.1 | 0.39 |
| **an eighth behind** | **2.8, 3.0** | 0.026 | 4.3 | 2.3 | 16.0 | 0.39 |

`--discard never` and `--discard checkpoint` give those two rows. The others are edits of [pins.rs](../crates/plan/src/disk_plan/pins.rs): a `MOST_KEPT_DIVISOR` of 1 is just in time,
and with `due` at `SEGMENTS` as well, when needed. One above the slice's length is as read, and was used for the checkpoints' row too.

- **At a checkpoint** makes the restart nearly free, but the last stretch of each epoch is let go too late: waits of 0.05 to 1.1 s with ten checkpoints an epoch, and of 4.3 s or more with one in 0.65 of an epoch.
  Those waits alone are the 39 s. With no checkpoints it is "never". And the dataset cannot see a checkpoint: `StatefulDataLoader` takes its state at every step.
- **When needed** was the idea that I liked best, and it saves no bytes. The stream takes all the room that there is, so the room is needed at once. To keep samples, the stream must be held back.
- **Just in time** does that, by the line that [the leeway](how-far-the-link-may-run-ahead.md#leeway-only-when-the-stream-is-late) already follows. It is as good as the choice while the pace is right.
  But it stakes the whole stream on the link reaching its cap. On a machine so overloaded that neither the link nor the trainers kept their speed, its last five epochs waited 1.2 to 5.7 s, against 0.6 to 4.0 s
  an eighth behind, and up to 2.9 s as read. That was one run, with all options at once.
- **An eighth behind** bounds that stake, and covers a checkpoint a tenth back plus a loader's read-ahead. A kill at 40% of the epoch then cost 0.003 pass, and one at 80% 0.049, since the stream needs more of the room as it nears its end.
  It does not live on the luck of short slices: with `--sigma 0 --spread 0` it idled 3.1 s, and as read 7.2 s.

A sixty-fourth of the slice is held back even when the stream is late. That is for ranks that read the same samples a moment apart, which so need no protocol of their own.

## With real PyTorch, at full size

The first run of `make bench-idle ARGS='--rows steady'` idled for 16% of the training time, against an aim of 3%. Five of its eight epochs waited 0.2 s or less, and three 1.7 to 3.4 s.
It was a debug build on a machine at a load of 100 to 200, but the trainers' uneven speeds, the discards or the reading back could have been to blame too. They were not, and nothing had to change.
Release builds over relays, in seconds an epoch of 14.8:

| machine | until the last trainer has its slice | the slowest's blocked reads | both, of the training |
|---|---|---|---|
| 10 cores of 32, at a load of 50 to 130 | 0.18 | 0.33 | 3.4% |
| the same, at 40 to 60 | 0.10 | 0.11 | 1.4% |
| an 8-core VM to itself | 0.08 | 0.07 | 1.0% |
| two more, of which the host at times took 31% | 0.13, 0.14 | 0.15, 0.22 | 1.9%, 2.4% |

In all five the master released every epoch after the first within about 0.01 s of the last request, so the stream was never late. In the first row the first trainer had its slice after 0.02 s, and the others
queued for the cores: 60 workers turn to a new epoch at once, and 120 loader processes begin one. A third of the blocked time was the first batch, and the rest about 1 ms a step in the DataLoader.

Three more seeds idled 1.4 to 2.1%. `peers` idles 2.3 to 2.7%, though it is never late either. Most likely its exchange, which begins at the release and has no cap, takes the cores just when the loaders start.

[The benchmarks](figures-from-before-0-5-0.md#idle-time) have all rows. A restart at 70% of the epoch cost 0.03 to 0.05 pass there.

A checkpoint in the epoch before is a jump, and waits for the whole slice though only its last tenth is read: 45 s and 0.89 pass. With an early start the stream begins at the saved sample, and is cut short
when trainers move on. That took 1.6 to 3.5 s and 0.30 pass, and over relays the run idled 18 s in place of 56.

## Discards cut samples up

I had not expected this one. Discards free the disk a sample here and a sample there, and the stream refills each hole at once. So the file is always full, which is
[when cuts do not heal](a-store-that-never-outgrows-its-samples.md#fragmentation-a-little-headroom-beats-a-clever-allocator). In 150 epochs of 16 workers with 2,000 uneven samples each, the longest index grew to 1.02 MB, against 0.71 with no discards.

A busy machine could not tell one remedy from another, so I used a throwaway copy of the store's `placement` example. Its one worker of 32 discards only when the stream has run into its segment limit, which is the worst case.
Ring, sigma 1, keys of 40 bytes, 100 epochs. Each cell is the extents a sample, and the bookkeeping as a share of its allowance.

| | 1,000 samples | 8,000 |
|---|---|---|
| no discards | 1.3, 63% | 1.3, 89% |
| discards | 7.8, 92% | 10.2, 144% |
| 1/64 of the budget left free unless the stream is late | 5.3, 86% | 6.4, 122% |
| no such headroom, but each sample in the hole that fits it best, not in its cohort's run | 5.3, 88% | 5.8, 140% |
| both | 3.8, 81% | 3.6, 133% |
| both, with 1/16 left free | 3.0, 79% | 3.2, 133% |
| **both, and its record in the hole that fits it best too** | **3.8, 75%** | **3.6, 107%** |

From the fourth row on, the model also frees what is left when the epoch ends, as a worker does. That is still over the allowance, by 9 bytes a sample, which [the spare now pays for](when-the-index-outgrows-its-allowance.md). Samples of one size are never cut.
The idle times above are from before these three changes.

## What it costs

- A loop that restarts its epoch from the beginning used to pay nothing, and now fetches about 0.6 of what it had read. The run is still far ahead: 16 s against 79.
- A loop that reads every epoch twice pays that in every epoch, and should pass `discard=False`.
- A `StatefulDataLoader` that resumes in an epoch which had to be fetched anew never reads its first part, so nobody discards that, and the next epoch waits once. [`load_loader_state`](elastic-resume.md#the-state-of-a-statefuldataloader) avoids that.
