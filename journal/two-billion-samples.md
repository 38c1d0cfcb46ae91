# Two billion samples on 1,000 workers

## The question

Does a whole job of 2 billion samples run on 1,000 workers, with one replaced in each epoch, and are its slices right?

One machine cannot say. A worker with a slice of 2 million peaks at about 1 GB, so 1,000 need a terabyte, and a machine of 125 GB holds a tenth of them.
It has shown each dimension alone: 1,000 workers with short slices, and a few workers with slices of 2 million. What only the whole job can show is their product:
senders that plan for 2 billion, a million connections that each carry 2,000 samples, and a master that waits for workers whose turns are long.

The smallest cluster that holds it has about 50 machines of 32 GiB for the workers, and a few for the senders.

## How slices are checked

The usual checker lists every key, which cannot be done 6 billion times. With `--checksums` each trainer reads its whole slice, compares every byte with what numpy computes for that key,
and records a sum of 128-bit hashes of the keys. The sums of an epoch must add up to that of the numbers below 2 billion. That shows each sample once. It does not show that the order is the planner's.

## The run

At 47445445, once. 68 virtual machines of 8 cores: a master, eight with three senders each, and 59 with 17 workers and their trainers each. Their network runs through user-space tunnels,
and their speeds differ by up to a factor of two. `peers`, 8,000 readers, samples of 16 bytes, TLS. In each epoch one worker was killed, emptied and started again, 10 s after it could have asked.

| epoch | period | on the link | between workers |
|---|---|---|---|
| 0 | 419 s | 171 GB | |
| 1 | 162 s | 240 MB | 137 GB |
| 2 | 153 s | 476 MB | 137 GB |

6,000,000,000 samples were read in 3,000 slices, with no breach. A later period includes the trainers' reading and checking, which took 32 s at the median and 60 s at worst, on under half a core for each worker.
The master peaked at 67 MB and a quarter of a core, a sender at 460 MB, and a worker at 1.1 GB. A trial with 34 workers on the same density had periods of 81 s.

## What it found

- **Senders set the first epoch's pace,** at 200,000 samples a second each, on about one core. In the trial one made 460,000, on 2.4 cores. Their machines were half idle, so more senders would have helped; why one stops there was not traced.
- **Workers fell silent 392 times,** and in the trial peers gave some up for it. That cost time and a little of the link. In the trial, trainers also waited up to 40 s after a release for their list.
- **A false alarm.** While it waited for that list, a trainer said that the job would hang because it had run out of batches. That is mended.
- `--corpus synthetic:...` without `manifest=computed` begins to index all 2 billion, as documented. That was our first wrong start.

## The same under `grid`

The web-scale job that `plan` forecasts is coded, and the run above was not. Does the grid's coding work at 2 billion samples on 1,000 workers: do senders walk their share of its XORs in bounded memory,
do relays keep up with a thousand receivers, and is a replaced worker repaired? One machine ran eight workers with slices of a million, at about 30 µs of CPU for a sample and epoch, and 560 MB a worker.
It cannot hold more than a tenth of the job. So this takes the same 59 machines for the workers, with a relay on each, and twelve for senders, which now read every sample in every epoch.

It ran once, at b7fafaee, with 48 senders, 59 relays and the flags above.

| epoch | period | on the link | of which repair |
|---|---|---|---|
| 0 | 256 s | 174 GB | 0.17 GB |
| 1 | 237 s | 69 GB | 0.87 GB |
| 2 | 305 s | 73 GB | not noted |

Again 6,000,000,000 samples were read in 3,000 slices, with three workers replaced and no breach. Epoch 1 had 6.0 GB of payload, for a corpus of 32 GB. The rest is the hash that goes with each sample,
which is twice the size of these; the master warned of that at its start. So this shows that the coding is right at that size, and says nothing of its gain.

- The master peaked at 50 MB, a sender at 992 MB, and the workers that we looked at held 860 to 950 MB. The senders' machines were a fifth busy in later epochs, and the workers' 71%.
- **Some node on each worker's machine peaked at 2.5 GB, and one at 4.5 GB.** The record does not say which. We presume the relay, which may queue 2 GiB for receivers that lag.
- **The master gave a relay up 398 times,** each after 3 s of silence or a broken link. The relays shared machines with a load of 50 on 8 cores, where 1% of segments were sent again. Each came back by itself. Give relays cores of their own.
- **`status` understated the progress.** It showed 24% of epoch 1 as sent when 67 of its 69 GB had been. It counts finished segments, and 48 senders may have all 1,024 in hand at once.

Not run at this size: multicast, and samples of a real size.
