# Halves of a block

## The problem

[On real machines](at-the-full-rate.md) a `grid` worker took in 7.6 GB an epoch to store 5.3, which was more than its port could carry at the cap. A block has both of a braid's packets of a tick, and went
to every seat that hears either. On one machine with capped ports, a worker took in 1.27 slices, and the period was 1.24 times what the link's bytes need. All of the excess came after the stream's end.

## The least that the braids allow

These are the packets that seats get for each delivery, by a search over every seat. The other eight shapes are at 1.00 in all columns.

| shape | whole blocks | only the packets that a seat needs | any XOR of a tick's packets |
|---|---|---|---|
| `braid4` | 1.25 | 1.17 | 1.17 |
| `braid6.5` | 1.38 | 1.15 | 1.08 |
| `braid7.2` | 1.56 | 1.11 | 1.11 |
| `braid8` | 1.25 | 1.16 | 1.16 |

What is left over 1 are seats that need packets of two ticks for one sample. To change that would take other shapes, and so other slices. Among few workers the intake is lower, since one often has several seats in a braid.

## The options

| option | for and against | |
|---|---|---|
| Two blocks, paired at workers that need both | It would narrow multicast's groups too. But labels cross twice, which is about 3% at 4 KB (computed). And a half would wait in the bounded backlog for another that may be lost, or may have gone to a relay that died | not built |
| Two blocks that are each used alone | The same labels, and a record may need both packets of its tick | not built |
| Another basis for a tick's packets | By the table it helps only `braid6.5` | built, beside the next |
| **One block, which the relay cuts** | Labels cross once, and a worker gets one message as before, so it has no new state. Only a block of one frame can be cut | **chosen** |

The sender names the receivers that take only the first packet, or only the second. That is up to 4 bytes in the envelope, and is left out under 1 KiB of payload. The relay writes a header with one packet, and
a new checksum once the old one has held. It copies the 9,000 bytes that the checksum covers, and shares the rest. To the worker a half is a block like any other. Its form only says that its stripes are those of two packets.

**Parity is of a whole block, so one of several frames stays whole.** That is every block under multicast, and those over 9 KB with `--loss`. Relays lose frames only if that flag tells them to.

## What each change gains

Thirty workers had slices of 32 MB in samples of 40 KB, four relays and TLS, on four cores of a busy machine. A port carried 1.28 times what `ring` brings it at the cap. Each run is the median of five epochs.

| | intake, slices | period over the bytes' time |
|---|---|---|
| `grid` before | 1.269 | 1.242, 1.241, 1.248 |
| halves (`afbf1862`) | 1.016 | 1.030 |
| and `braid6.5` sends `de` for `ad` (`b50a93b3`) | 0.992 | 1.030 |
| all changes, in turn with the first row | 0.991 | **1.024, 1.028, 1.025** |
| three workers with half a port for 3.6 s of each epoch: before | 1.269 | 1.61 |
| after, with the same seed; with another | 0.992 | 1.37; 1.39 |
| `ring` with such workers, before | 0.922 | 1.26 |
| with halves (`f08ed0dc`) | 0.891 | 1.24 |

With no slow worker, the link now stands idle for 0.08 s at each end of an epoch, and never between. With slow ones, the period is within 5% of what their ports need.
By `reshuffle plan`, the reference job's relays send 756 Gbit/s under `grid`. That was 1,020, and 772 with halves alone. Among 30 workers the forecast is 1.005 slices, for the 0.991 that were measured.

**A `ring` worker had unused packets too,** where it has two seats in a ring and so lacks only one sample. By `plan` that is 12% of the intake among 8 workers, 3.5% among 30 and 0.4% among 240. The gain in the period is within the noise of one run.
The plain packet that a wiped worker adds to a ring still goes to all its receivers.

**With no cap, the decode was next.** Every packet was copied into a second buffer before its XORs. Now the first record that fits is made over the packet (`4033cc96`). These are 24 workers with 62 samples of 1 MB each,
on four cores and with stores in memory. The builds ran in turn, for ten epochs.

| | period, s | workers' CPU, s | relay's CPU, s |
|---|---|---|---|
| before | 1.62, 1.58, 1.49 | 42.6, 41.4, 40.0 | 11.3, 11.5, 10.1 |
| halves | 1.64, 1.54, 1.50 | 41.2, 40.9, 37.2 | 9.5, 9.7, 8.6 |
| and in place | **1.35, 1.36, 1.30** | 36.8, 36.1, 34.1 | 10.2, 8.8, 8.9 |

That is 0.8 of a core for a slice that comes at 330 MB/s. In a profile from before that change, the cipher, BLAKE3 and the kernel's copies took most of the rest.

A block used to count in the worker's backlog for its own size, though it may yield more records than it has packets. Halves would have made that 1.2 records a packet, where it was 0.9. So a decoded block now counts for all its memory.

## What it costs

| 24 workers, `grid` | link bytes an epoch | period before, s | after |
|---|---|---|---|
| 4 KB | +0.015% | 0.81, 0.85, 0.90 | 0.77, 0.82, 0.90 |
| 600 bytes | +0.11% | 0.62 | 0.60 |
| 100 bytes | -0.02% | 0.57 | 0.53 |
| multicast at 400 Mbit/s, 100 KB | -0.26% | 1.63, 1.62, 1.62 | 1.63, 1.62, 1.63 |

## What we had wrong

- **We took the new basis for free at an upgrade,** since its span is the same. A job of 12 workers went on from the disks of 0.5.0, and fetched 4 samples three epochs later. That was 2% of one epoch's bytes, and nothing in the next 29.
  With halves alone it fetched none. Probably a worker with several seats had kept a record that needs both old packets.
- **The simulation hardly met a half.** Its jobs with readers seldom have both the rows for these shapes and samples of 512 bytes, and the first to lose one was the 254th. Seeds from 128000000000 on are made for it.
  A wrong half only costs a fetch, so a job with readers and no fault may now make none. That catches both planted bugs, in 12 and 14 of 60 seeds.
  No simulated braid has stripes. Halves of those have a test of their own, and a run with samples of 3 MB fetched nothing.
