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
