# Lost frames: parity against resending

## The problem

At 1% loss a frame with six receivers is missed by somebody 5.9% of the time. The reference job has 5% to spare
before it passes four minutes, so resending what is lost would not do.

## Options

Both are built; `--repair` chooses. In both, only a block's own receivers ask, and they ask its sender.

- **`resend`** sends the missing frames to whoever asked. It pays for the *sum* of the receivers' losses.
- **`parity`** sends Reed-Solomon frames to all of the block's receivers. Any one replaces any lost frame, so it pays
  for the *worst* receiver's losses. The bigger the block, the closer that is to the loss rate itself.

Link bytes at `--loss 0.01`, against the same job with no loss, on 8-core AMD EPYC VMs:

| job | `parity` | `resend` |
|---|---|---|
| scaled job: 240 workers, 125 kB samples, 800 Mbit/s | 1.037x (two runs) | 1.063x |
| `--workers 24 --samples 2400 --sample-size 1MB --rate 2Gbit` | 1.022x | 1.061x |

`parity` is the default. `resend` costs less CPU, and memory: in the second job, where 8 cores and not the link set the pace,
its period was 2.0 s against 2.5, and a worker peaked at 25 MB against 47. It stays as an option.

## Merging requests without waiting

The obvious way to send "the most that anyone lacks" is to collect requests for a few milliseconds first, which needs a
timer for each block and delays every repair. Instead a request names a *range* of parity frames: from the first that
the receiver has not yet seen or given up on, as many as it lacks. The sender remembers how far it has gone and sends
only what lies beyond. Six requests in any order then cost exactly the longest, and the first is answered at once.

## What was left out

- Parity across groups would bring small samples the price of big ones, but different groups have different receivers.
- A block of one frame is either received or never heard of. Its samples are fetched plain after the stream.
- Senders first kept their last 128 MB of blocks always, to answer from. In a profile with no loss, a fifth of the
  sender's time was in `memmove`, writing frames into memory that this cache kept cold. They now keep blocks only if
  loss is configured or a request has been seen. On the scaled job a sender's peak memory fell from 195 MB to 47 MB.

## A bug that only a fast lossy link showed

At 2 Gbit/s with 1% loss the first epoch took 31 to 40 s instead of 9.6, though its bytes were about right. My first guess
was the disk, and stores in memory were just as slow. My second was the cost of Reed-Solomon, and `resend` was slower
still. The link was simply idle. A relay hangs up on a sender that sends past its window, and applied that rule to repairs too,
which are allowed past. Above 1.3 Gbit/s the window reaches its 16 MiB limit, so a repair behind a full window cut the
sender off. With repairs exempt that epoch takes 9.8 s. No answer was ever wrong and the simulation's links are slow, so only
comparing a period with the time of its bytes found it.

A worker in a slow sync asks late, so senders then kept four seconds of blocks. They now make old blocks again instead, and parity
has become far cheaper than it was for the figures above: see [a cheap data path](a-cheap-data-path.md).

## A slow disk made repair dear

On a machine with a slow disk, 1% loss cost 1.061x the bytes, where others paid 1.038x. To repeat that anywhere, I kept the stores in memory and
preloaded a library into `reshuffle bench` that made each of a worker's syncs sleep for 0.3 to 1.5 s, and then also each `sync_file_range` for up to 0.2 s.

The cause was a timer. A worker asked again after 80 ms, each time for *fresh* parity, and gave the block up after six requests. But a worker that has
been held up cannot tell a lost repair from one that waits in its queue. Two other guesses were wrong. Requests that come seconds apart still share
their parity, since they name ranges; and a sender that has shed the block makes it again. Neither was changed, and neither costs anything below.

A probe of the relay before each repeat would cover the worker's backlog, but not a sender that is busy or is reading the corpus again. So now
the sender answers every request with `Repaired`, behind whatever frames it called for, and a worker repeats a request only after that. If the sender has
gone, the relay says so. The timer went, and with it a guess at how long a block takes to cross. The answers add 0.01% to the bytes.

`bench --workers 48 --samples 11520 --sample-size 125000 --rate 320Mbit --epochs 5`, on a busy 32-core VM. Each figure is the mean of one run's
last four epochs. Bytes and periods with loss are against the same disk with none, whose link bytes were 228 to 229 MB.

| disk | period with no loss | with the timer: parity, bytes, period | with answers |
|---|---|---|---|
| fast | 5.7 s | 8.2 MB, 1.036x, 1.04x | 8.4 MB, 1.037x, 1.03x |
| slow syncs | 14.2 s | 11.2 MB, 1.048x, 1.09x | 8.4 MB, 1.036x, 1.05x |
| slow syncs and write-outs | 19.2 s | 29.2 MB, 1.143x, 1.05x | 8.4 MB, 1.036x, 1.09x |

The bytes no longer depend on the disk. The time is not shown to be better: these periods are set by the disk, and vary by 5% or more from epoch to epoch.
Over 16 epochs of half that job, on the last row's disk, loss still cost 1.07x the period. A count on a faster such disk found 1% more syncs with loss, and 11% more
write-outs. Probably a repaired block, being late, cuts a run on the disk short; I have not shown that. The machine with the real slow disk was not measured again.

With `--workers 24 --samples 2400 --sample-size 1MB`, loss costs 1.019x the bytes, and 1.02x the period at 2 Gbit/s. At 8 Gbit/s the cores set the pace, at
0.69 to 0.73 s with no loss and 0.75 to 0.85 s with it (three runs each; the link needs 0.38 s). With slow syncs parity stays at 7.0 MB, where the timer made it 8.1
and 8.8. But there 5 MB an epoch are fetched plain, and 5 to 28 MB with no loss at all, most of it soon after the first epoch.

## A run of lost frames stalled the barrier

A check from outside saw epochs of 0.6 s take up to 40 s under `--loss-burst 8`. A worker lacked a sample of one frame, and that frame was lost again and again.
Such a fetch looks like a deaf worker's, so the pause before the next doubled up to 1.28 s, and each try used up just one frame of the run.

The relay could end its runs with time, as most real ones do, but that would only have hidden it. A shorter pause for all would let a deaf worker
with large samples take much of the link. So the pause now doubles for every 128 KiB that was asked for in vain, and no longer for every fetch.

    reshuffle bench --workers 5 --samples 505 --sample-size 4152 --spare 1 --loss 0.05 --loss-burst 8 --epochs 60 --seed 1

With seeds 1 to 4, on a busy machine, the worst epochs were 14, 18, 24 and 32 s before, and 0.35 to 0.44 s after. The medians were 0.03 to 0.05 s in both.
Runs of well over 100 frames will still be slow to outlast.
