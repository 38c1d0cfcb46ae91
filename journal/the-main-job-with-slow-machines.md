# The main job, with slow machines

## The question

[The last runs](at-the-full-rate.md) left `ring` 30% over its bytes' time on 30 machines, `grid` 89%, and `ring` among 240 relays at two to three times.
One machine shows the causes with capped ports, but at a sixtieth of the rate, with one disk and no real network. Only separate machines can answer this:

**With the four changes that those runs asked for, does the period come within 10% of the bytes' time under `ring`, 14% under `grid`, and 30% among 240 relays?
And how much of the excess is fixed, so that the reference job's longer epoch would hide it?**

The jobs are those of the last runs, on as many machines, each with two lengths of slice.

## The answer

**Among 240 relays, yes: 12% over the bytes' time, and 4% with slices twice as long.** 0.5.0 was 47% over on the same machines.

**On 30 machines at 12.5 Gbit/s, no.** `ring` was 99% over on their disks and 34% with slices in memory, where 0.5.0 was 66% over. `grid` was 125% over.
A worker must take in 300 MB/s there, and a bare TCP loop gave the slowest machine 128 to 193. At half that rate `ring` was 3% over, and `grid` 25%.
Disks read 14 to 17 GB an epoch, against an aim of 12.

No run gave a wrong sample, in 9.4 million that were read. Every figure from separate machines is from one run.

## One machine

Thirty workers have a network namespace and a capped port each, with 28% more than `ring` brought them. The bytes need about 6 s. In each epoch three other workers have 35 to 60% of their port for 3.6 s.
In the row of the slow relay no worker is slow, and one of 32 relays has 30% of the port that its share needs. The *bound* is what the worst port needs for its bytes between two releases.

Cells have the median period over the bytes' time, in three runs in turn on an idle machine of 32 cores, with the six rows side by side. The seeds had not been used before.
The middle column is from another such benchmark, with other seeds, in which 0.5.0's `ring` had 1.20.

| | 0.5.0 | [halves](halves-of-a-block.md), [credits](credits-from-relays.md), [one read-back](reading-back-once.md): `71a8496c` | and [running on](running-on.md): `4d691165` | the aim |
|---|---|---|---|---|
| `ring`, nobody slow | 1.023, 1.024, 1.025 | 1.024, 1.023, 1.022 | **1.011, 1.018, 1.012** | no worse |
| `ring` | 1.237, 1.238, 1.241 | 1.204, 1.204, 1.204 | **1.083, 1.072, 1.113** | 1.12 |
| `grid`, nobody slow | 1.247, 1.242, 1.243 | 1.026, 1.026, 1.025 | **1.029, 1.022, 1.025** | 1.05 |
| `grid` | 1.559, 1.553, 1.617 | 1.327, 1.353, 1.303 | **1.186, 1.205, 1.227** | 1.33 |
| one slow relay of 32 | 2.736, 3.327, 3.229 | 1.118, 1.131, 1.124 | **1.072, 1.059, 1.095** | 1.15 |
| `peers`, over its bound | 1.193, 1.188, 1.171 | 1.206, 1.165, 1.181 | 1.140, 1.168, 1.170 | no worse |

- The last column's commit also has halves for `ring`, and a smaller share for idle relays.
- Over its bound, `ring` had 1.052, 1.035 and 1.031, which **misses the aim of 3%.** `grid` had 1.032, 1.029 and 1.024.
- The worst single epochs were 1.28 under `ring`, 1.34 under `grid` and 1.23 with the slow relay. At 0.5.0 they were 1.33, 1.66 and 5.08.
- The link's bytes were the same to 0.1%. A worker's intake fell from 1.27 slices to 0.99 under `grid`, and from 0.92 to 0.89 under `ring`.

Jobs with no cap lost nothing. These are median periods of `reshuffle bench --workers 8 --epochs 8 --sigma 0.5` in memory, in ms, from the same runs:

| | 1,600 samples of 1 MB: 0.5.0 | now | 200,000 of 4 KB: 0.5.0 | now |
|---|---|---|---|---|
| `peers` | 177, 184, 195 | 175, 189, 172 | 200, 183, 208 | 184, 199, 177 |
| multicast | 278, 271, 265 | 258, 274, 260 | 422, 385, 365 | 373, 346, 357 |
| relays | 238, 227, 235 | 218, 213, 219 | 296, 305, 292 | 298, 291, 294 |

## 240 workers and relays

Each machine has 2 cores, a worker and a relay, and every fourth a sender. The cap is 12.5 Gbit/s, samples are computed and have 1 MB on average, and links have TLS. The three runs followed each other on the same machines.

| | slice, GB | epoch 0, s (its bytes need) | later epochs, s | their bytes need, s | the median over that |
|---|---|---|---|---|---|
| `7f28c01b` | 0.4 | 63.3 (61.4) | 10.8, 10.7, 11.3, 11.4, 10.8, 14.0 | 9.8 | **1.12** |
| 0.5.0 | 0.4 | 69.2 (61.4) | 15.0, 14.4, 14.4 | 9.8 | 1.47 |
| `7f28c01b` | 0.8 | 124.8 (122.9) | 21.1, 20.7, 20.1, 20.1 | 19.6 | **1.04** |

0.5.0 had taken 18 to 29 s on another set of machines, so this set was kinder to it. The epoch of 14.0 s ended with a tail of 3.8 s on idle workers, which I did not trace.

## 30 workers

The machines have the sizes and roles of [the last runs](at-the-full-rate.md#the-job), but their hosts were far busier. They withheld half of some workers' time for minutes on end, and let some disks write under 30 MB/s for 30 s.
After the first run I **kept the best 30 of 42 machines,** by a bare loop. That did not help: minutes later the slowest of those had 193 MB/s, and then 128.
So from the third row on, **slices lay in memory,** which leaves the network and the cores.

| | scheme | Gbit/s | slice, GB | later epochs, s | their bytes need, s | the median over that |
|---|---|---|---|---|---|---|
| on disks, about `c8dd2c8d` | `ring` | 12.5 | 2 | 15.4, 13.4, 12.4, 19.5, 25.1, 21.8, 14.6, 11.8 | 6.2 | 2.43 |
| | `ring` | 12.5 | 6 | 62.7, 57.8, 38.9, 27.8, 34.4, 32.0 | 18.4 | **1.99** |
| in memory, `aa69a2f2` | `ring` | 12.5 | 2 | 11.7, 8.5, 12.8, 13.7, 8.0, 9.8, 8.4, 15.7 | 6.2 | 1.75 |
| | `ring` | 12.5 | 6 | 25.2, 20.5, 24.2, 22.5, 25.7, 29.7 | 18.4 | **1.34** |
| 0.5.0 | `ring` | 12.5 | 6 | 29.0, 30.7, 30.0, 31.7, 47.3 | 18.5 | 1.66 |
| `aa69a2f2` | `grid` | 12.5 | 6 | 46.2, 38.6, 37.8, 48.1, 28.6 | 17.2 | **2.25** |
| `7f28c01b` | `ring` | 6.25 | 0.67 | 6.5, 5.9, 5.4, 6.7, 4.9, 5.1, 5.0, 5.1, 3.9 | 4.2 | 1.22 |
| | `ring` | 6.25 | 2 | 12.7, 13.0, 12.6, 12.6, 12.5, 12.9 | 12.3 | **1.03** |
| 0.5.0 | `ring` | 6.25 | 2 | 13.0, 13.2, 14.2, 13.3, 12.9, 13.2 | 12.3 | 1.07 |
| `7f28c01b` | `grid` | 6.25 | 2 | 15.5, 10.3, 14.0, 15.8, 14.0, 12.9 | 11.2 | 1.25 |
| | `grid` | 6.25 | 0.67 | 4.8, 5.2, 4.1, 4.1, 4.9, 5.1, 4.8, 4.4, 5.6 | 3.8 | 1.26 |

The hosts changed more from one run to the next than the code did, so single pairs prove little. `grid` was slower than 0.5.0's 31 to 36 s on the earlier machines, and **I did not run 0.5.0's `grid` on these.** So I have not shown that it gained there, or that it did not lose.
Its intake did fall, from 7.6 GB to about 6.0. I stopped two more runs of `ring` on disks early, to change the set-up; one had epochs of 18.3 and 9.5 s, with slices of 2 GB.
With 6 GB in memory, epoch 0 took 162 to 176 s for 115, on 0.5.0 too: reserving 18 GB took workers over 30 s, and the stream was repeated for some.

## Where the time goes

The *limit* is the longer of the bytes' time on the link, and a worker's intake at the rate of a bare TCP loop that all machines ran at once. For the two runs in memory that loop ran 2 and 14 minutes before. Figures are medians of later epochs.

| | `ring`, 6 GB, on disks | `ring`, in memory | `grid`, in memory | 240 relays, 0.4 GB |
|---|---|---|---|---|
| **the period, s** | **36.7** | **24.7** | **38.6** | **11.1** |
| the bare loop: median, slowest, MB/s | 370, 193 | 343, 128 | 343, 128 | 237, 77 |
| the limit for the mean machine, s | 18.7 | 18.4 | 18 | 9.8 |
| the limit for the slowest, s | 28.9 | 42 | 47 | 9.8 |
| planned: the last, s | 0.2 | 0.1 | 0.2 | 0.2 |
| trainers ask: half, 90%, last, s | 5.4, 8.2, 14.5 | 3.7, 4.8, 5.8 | 3.7, 6.0, 7.8 | 0.3, 0.6, 1.8 |
| the slice has come: half, 90%, last, s | 21.0, 23.7, 34.4 | 16.8, 18.7, 24.7 | 20.6, 29.7, 38.6 | 10.3, 10.3, 11.0 |
| synced and read back, s | 21.0, 23.8, 34.4 | 16.9, 18.7, 24.7 | 21.1, 29.7, 38.6 | 10.3, 10.5, 11.1 |
| a trainer's read of 1 MB: typical, slowest 1%, ms | 0.4, 7.2 | 0.3, 1.6 | 0.3, 2.3 | 0.2, 3.6 |
| until 90% are done, % of the workers' cores: | | | | |
| our programs, with their system calls | 10 | 8 | 8 | 7 |
| the tunnel, interrupts and the kernel's threads | 12 | 16 | 13 | 21 |
| waiting for the disk | 6 | 0 | 0 | 0 |
| withheld by the host | 8 | 12 | 14 | 8 |
| waiting for samples | 54 | 58 | 44 | 59 |
| done, and waiting for others | 10 | 5 | 21 | 3 |

**Why the last were last.** In memory, the last worker's host withheld 23 to 51% of its cores in ten epochs of eleven. On disks it was such a machine, or one whose disk had stalled, or in one epoch one that had to fetch.
At half the rate, `grid` and the short `ring` also waited for machines that had lost 30 to 56%.
Running on gave `ring` a head start of 2.9 to 3.6 s, which is why half of the workers are done before the bytes' 18.4 s. The tails were 3.6 to 13.9 s.

## A forecast

This is a forecast: the reference job has not run. Its bytes need 227 s under `ring` over relays. The excess over the bytes' time, at two lengths of slice, gives:

| | short epoch: bytes, excess, s | long epoch | fixed, s | growing | the reference job |
|---|---|---|---|---|---|
| 240 relays | 9.8, 1.2 | 19.6, 0.8 | about 1 | none seen | **228 s** |
| 30 workers at half the rate | 4.2, 0.9 | 12.3, 0.3 | under 1 | none seen | 228 s |
| 30 workers at the full rate, in memory | 6.2, 4.6 | 18.4, 6.3 | 3.7 | 14% | **262 s** |
| `grid` at half the rate (209 s) | 3.8, 1.0 | 11.2, 2.8 | 0.1 | 25% | 261 s |

So `ring` should stay under 240 s **if every machine can take in and store its 330 MB/s for the whole epoch.** Even if all of the 4% among 240 relays grew with the bytes, it would take 236 s.
On machines like these 30 it would not. Each line rests on two single runs, and the 240 machines took in an eighth of the reference job's rate.

## What stands in the way

- **The slowest machine's own slice.** Slices follow from the seed and the members, so a machine that takes in 130 MB/s for a whole epoch sets the period. Only replacing it helps.
- **Room for the head start.** It is a sixth of a stream with 30 workers, and among 240 it was at most 0.4 s. [A tenth more disk](running-on.md#what-it-gains) gained 7 points on one machine.
- **Catching up is slow.** After a stalled disk, two idle workers fetched at 80 MB/s, from a store that answers in 30 ms, while the link stood. I did not trace that. Before it they had waited 9 s behind a relay's pause for a third worker, which is mended, but not timed.
  A straggler that must fetch also loses what waited for it of the next stream. Three epochs on disks sent 4% more, probably for that reason.
- **Disk reads.** A machine read 14.0 to 14.8 GB in three epochs, and 15.9 to 16.8 in the three with fetches. [The floor is 13.7](reading-back-once.md), since decoding reads 0.45 of a slice besides the trainer's and the read-back.
  The first epoch no longer reads 25 GB. The last runs had 15 GB in the others, so little was gained there with trainers that ask at once.
