# A slow relay must not hold up the link

## The problem

On one set of [real machines](on-real-machines.md) four senders and relays carried 3.5 times what one did, and on another 2.3 to
2.7 times. So on two more sets, of the same sizes, every machine logged its CPU by process, its traffic and its TCP counters, and the
master's `/metrics` were read eight times a second.

The limit was the relays' machines. Each sent 0.5 to 1.3 GB/s, and its tunnel, which is not ours, took twice the CPU that the relay did
(0.3 to 0.5 of a core). Senders' machines were a fifth to a third busy, and most workers' 25 to 45%. That much is the network's. Two things were ours.

- **The link stood for 1 to 3 s at the end of each epoch traced.** The stream was over, and a few workers still waited for one relay. A relay
  took bursts until a quarter of its workers had 4.5 MB queued. One that is limited by its own network is then writing to nearly all 240
  at once, loses packets, and leaves some connections far behind. None of that can go through another relay any more.
- **Every relay had an equal share of the cap**, so the slowest set the highest cap that could be sustained, whatever the others had to spare.

The earlier guess, that the link waited for trainers, explains 0.2 to 0.3 s an epoch here, with one Python process and eight threads on each machine.

## Options

1. **Shorter queues for all.** A lone relay's long queue is what keeps the link busy while workers stall on a disk. Not built.
2. **Shares in proportion to what each relay has carried.** Senders prefer the relay with the most room, and room follows the share, so
   while the link is not full one relay would take everything. Not built.
3. **Relays divide one queue's length among them**, down to 1 MiB a worker, and judge it as bursts cross and not only each millisecond.
   The length at which a queue drops is as before. A relay that holds bursts back says so. Ten times a second the master takes 7% from the
   weight of each that did, and adds 1% to the others. Slow workers swamp all relays alike, which moves nothing. With one relay only the judging changes.

The third was built, and its parts were not measured apart. Shorter queues had [once been tried](on-real-machines.md) and dropped,
on relays of like speed and with a small corpus, where they gained nothing.

## Before and after

In turn on the same machines, whose relays differed by a factor of two. Before is `76ec60f`. Periods in seconds, with runs parted by
semicolons; the command is [on that page](on-real-machines.md#with-relays-of-unlike-speeds).

| four senders and relays | before | after |
|---|---|---|
| 14.4 GB, no cap | 14.2, 10.0, 12.9; 11.0, 6.8, 10.2 | 4.2, 4.2, 7.7; 4.2, 4.1, 4.7; 4.6, 4.4, 4.2 |
| 28.8 GB, no cap | 13.6, 9.9, 10.9 | 9.1, 10.3, 8.6 |
| 28.8 GB, 4 Gbit/s (the bytes need 9.1) | 16.8, 13.9, 12.0 | 9.6, 9.7, 9.3 |
| 28.8 GB, 7 Gbit/s, beyond these machines | 15.9, 10.7, 11.4 | 8.9, 8.6, 8.4 |
| 14.4 GB, 4 Gbit/s (4.6), one relay on a single core | 12.8, 13.7, 11.7 | 5.5, 5.2, 5.3 |

In the fourth row the relays' machines retransmitted a third as many segments after as before.

## What is left

In the epoch of 7.7 s one worker machine, idle, received nothing for over 2 s, while connections to it from two relays were in TCP's
third back-off. That looks like its tunnel. The epoch of 10.3 s also ended with a wait for one machine.

A slow relay still holds each sender's window, up to 16 MiB, when the stream ends: about 0.3 s here.

Two faults were found by reading, and have tests. A relay that no sender could reach was never swamped, and kept its share; now it
yields it in the same way, down to an eighth of another's. And each new share made a relay speak to its senders, so that an idle one
never pinged, and was hung up on after 3 s; now a window goes with the next answer.
