# One multicast sender at the roofline

**The problem.** One sender made 0.09 of what a bare loop makes on the same 16 cores. Its event loop handed each MiB to four sealers and waited for them,
announced every 128 KiB with a TLS write to each receiver, and made parity itself. Four threads read the corpus, and opened a file for each sample.

**The measure** is `make roofline ARGS='--rows multicast_sender,multicast_sender_lossy'`. A real master and sender have 16 cores. Behind a veth, on the other 16, are
four real workers whose trainers compare every sample with the corpus, 236 null workers, and an auditor. The corpus is 4 GB of files in memory, each under 24 names.
The rate is the kernel's count over whole epochs, less repair. Nobody listens to the bare loop, and it hashes each sample with one call of the library.

One run each on a quiet 32-core EPYC with AVX2 and no VAES, at `18bfa57a`. The bare loop itself does not reach 100 Gbit/s there.

| | bare, Gbit/s | real | share | aim | CPU s a GB | cores busy | memory |
|---|---|---|---|---|---|---|---|
| 1 MB | 95 | 55 | 0.58 | 0.6 | 1.96 | 13.6 | 527 MB |
| 1 MB, MTU 1500, 1% lost | 91 | 33 | 0.36 | 0.4 | 2.67 | 11.8 | 739 MB |
| 50 MB (`476524a9`) | 98 | 52 | 0.53 | | 1.97 | 12.4 | 607 MB |
| 110 KB | 83 | 43 | 0.52 | 0.5 | 2.22 | 13.3 | 289 MB |
| 16 KB | 70 | 24 | 0.35 | 0.5 | 3.17 | 9.4 | 340 MB |
| 1 KB | 27 | 3.5 | 0.13 | | 17.6 | 6.9 | 403 MB |

No checked block or sample was wrong. The auditor found gaps in up to 3.5% of the blocks, and in these runs only where sockets on its side had overflowed.

**What bounds each miss.**

- At 1 MB the bare loop costs 1.34 s a GB, so our 1.96 allows 0.68 with no core idle. Of our time, 23% is the hash, 17% AES, 13% reading, 9% the kernel's copy, 7% XOR into cold
  memory, and 7% waking the far side's cores. Cores idle between epochs, which here last 2 s.
- With loss, parity takes 17%, and a quarter of the cores idle. We did not find out what those wait for.
- At 16 KB and below it is the event loop, at about 9 µs a block. A quarter of that is waking other threads, and the rest is spread over addressing, counting and announcing for six
  receivers. Even with no core idle, 3.17 s a GB would allow only 0.58. Several groups in one block would mend both, but no two have the same receivers. A second sender brings a second loop.

## The design

    encoders: read, hash, XOR into frames -> the loop: order, pace, address -> lanes: seal, send -> the loop: announce

The loop touches no payload. It gives the lanes numbered batches, and announces a block once all batches before its end are reported as gone.

We did not build lanes that do all of it in one pass, as the bare loop does. They would have to be paced before they read, so a slow read would become a gap and
then a burst. Blocks could not take turns, which slow ports need, and repair would need a copy anyway. The price is the second pass through memory. [It was built later](one-pass.md).

## What each change gave

Figures marked † are from a Xeon with AVX-512 that other work kept at a load of 100 to 300.

| change | by itself |
|---|---|
| blocks are XORed straight into frames, from pieces that stay in cache, on a thread for each core | not timed on a quiet machine |
| that, lanes, announcements in batches, windows sized in time, and no checksum under a seal | 0.09 † to 0.51 at 1 MB. The checksum had been 14% of the encoders' time † |
| encoders run 15 ms ahead, and the lanes 8 ms, since the loop often waits for a core | 0.51 to 0.58 at 1 MB, and 0.45 to 0.52 at 110 KB |
| the last vector of a hash is filled with work that is thrown away | 5.5 to 3.5 µs at 16,000 bytes, 3.9 to 2.9 at 8,000, and 20.4 to 19.0 at 110,000. Nothing at 4,096 or 50,000, and 8% worse at 2,048 † |
| samples of up to 4 kB are hashed side by side | not timed in a sender. Hashing was 9% of its time at 1 KB |
| files stay open for 0.2 s, and a batch's reads are all announced to the kernel first | a first epoch of 16 KB samples from a cold disk: 1.45 to 1.93 s before, 1.05 to 1.22 after, with all other changes † |
| parity by short FFTs | 20 shards for a block of 1,489: 4,553 to 500 µs. Four for 225: 534 to 309. One: the same. A worker's decoding takes as long † |

**Parity.** At MTU 1500 and 1% loss, the worst of six receivers lacks about 20 frames of a block, and Lagrange's formula multiplied the whole block for each. Dividing a block
into generations of 256 frames would have cut that to 4.7 multiplications, for 0.5% more on the link (computed). The FFT takes 3.5, and nothing more on the link.

**Kept frames.** 250 ms of frames are 3 GB at 100 Gbit/s, and each new block would land in cold memory. So 96 MiB are kept, and that grows, to 2 GiB at most, only while requests miss.

## A real worker must get faster

A thread now empties the worker's socket, and datagrams are opened without being copied first. Each receiver is paced to 40 Gbit/s. Three runs each, by turns, of
`bench --transport multicast --samples 3000 --sample-size 1MB` with no cap, on tmpfs. The worker's own pipeline had changed too.

| | 0.2.0 | `18bfa57a` |
|---|---|---|
| 2 workers, first epoch | 3.9 to 5.9 s, with up to 10% repair | 3.0 to 4.0 s, 0.3% |
| 2 workers, later epochs | 0.62 to 0.87 s | 0.56 to 0.90 s |
| 8 workers, first epoch | 2.7 to 2.9 s | 1.5 to 1.75 s |
| 8 workers, later epochs | 0.58 to 1.01 s, no repair | 0.45 to 0.55 s; 3% repair in one run, and under 0.4% in the others |

What failed on the way, with six workers:

- **Batches of 15 ms of what each worker gets** (`476524a9`). A worker's window must hold three batches, which came to 12 MB, and eight blocks in turn added 16 MB that no window counted.
  Repair was up to 24% †. Batches now grow only until one fills every 80 µs, so few workers get short ones. Fewer blocks take turns where most have the same receivers.
- **Turns that differed by block** (`c71189f5`). A block with one turn ran to its end, while one with two got a single burst in between. Workers gave it up as another's, and had it sent
  again: 3 to 5% repair with no overflow at all. All blocks that have begun now get equal turns.
- **Keeping every file open.** A file of one sample that was deleted was still sent. Such files now stay open only while they are read.

## The cost elsewhere †

Three runs each, by turns, against `eb038722`, which has 0.2.0's data path.

| | before | after |
|---|---|---|
| two cores, six workers: an epoch | 0.17 to 0.25 s | 0.16 to 0.22 s, for the same CPU |
| 50 Mbit/s, eight workers: an epoch | 0.55 to 0.58 s | 0.56 to 0.58 s |
| that job's CPU | 2.5 to 2.8 s | 2.9 to 3.2 s. Each burst now wakes a thread at both ends |
| gain on ports of 60% of 800 Mbit/s, 16 workers, 1 MB | 5.25 and 5.34 (0.2.0) | 4.94 and 5.15 |

The last is not traced. A sender that is kept from its core makes up 20 ms at once, and now does so faster. It was not repeated on a quiet machine.

## Where the rest goes

The loop that set the target had made 175 Gbit/s, and ours made 95. We ran both on one machine. Its speed swung threefold with its neighbours, so profiles are counted in units of their own time in BLAKE3, which does the same work in all.

| at 1 MB, one profile each | the first loop | our bare loop | the sender |
|---|---|---|---|
| BLAKE3 | 1 | 1 | 1 |
| reading the corpus | 1.3 | 1.0 | 1.2 |
| XOR | 0.34 | 0.19 | 0.56 |
| AES-GCM | 0.39 | 0.44 | 0.79 |
| the kernel zeroes a datagram's pages | 0.03 | 0.21 | 0.79 |
| interrupts to other cores | under 0.02 | 0.32 | 0.38 |
| all | 3.8 | 4.1 to 4.8 | 6.0 |

**Our bare loop was the weaker, by a tenth in these profiles and a fifth in rate,** and flattered us. The far side's packet steering woke another core for each burst that nobody wanted. That is now off while the loop runs, and it counts 3.9. The rest of the gap to 175 is probably the machine:
the first loop made 65 Gbit/s at best on these busy cores, at 1.0 to 1.5 CPU seconds a GB where it had taken 0.70.

So even with no core idle, the sender can reach only 0.63 by these profiles, and 0.54 by its CPU time on a quiet machine. Half of its excess is the kernel's: a receiver holds each datagram's pages, which come back cold and on other cores, where the bare loop reuses a few hot ones. A real card would take neither that nor the interrupts
in this form. The other part is our second pass through memory, in the XOR and the cipher.

The trials are commit `18c9b1f2`, chosen by letters in the variable `TRY`. One run of 3 s each on a quiet 32-core EPYC with VAES, against the bare loop before it was mended. That drifted from 89 to 108 Gbit/s, so compare shares.

| trial | 1 MB | 16 KB | MTU 1500, 1% lost | to relays | kept |
|---|---|---|---|---|---|
| none | 0.59, 0.56 | 0.36 | 0.49 | 0.71 | |
| `n`: frames are written with non-temporal stores | 0.60 | | | | yes. The XOR fell from 0.56 units to between 0.24 and 0.39 |
| `M`: the threads have a lower priority than the loop | 0.59 | 0.41 | | | yes, but milder, and only once a thread is busy: they also compete with trainers |
| `N`: only the encoders have | | | | 0.70 | |
| `h`: frames lie in huge pages | 0.58 | | | 0.73 | no: 0.1 unit in the cipher, for buffers of twice the size |
| `p`: a burst is prefetched before it is sealed | 0.58 | | | 0.70 | no: the prefetch stalls as long |
| `b`: the threads never preempt another | 0.62 | | | | no: the rate was the same, and the bare loop's run was slow |
| `w`: twice the lead and the window | 0.59 | | 0.47 | | no |
| `P`: never pause for workers | 0.57 | | 0.45 | | no: 4 to 9% repair. So the pauses are not what idles the cores |
| `rf`: no history for the rate, and no advice to the kernel before reads | | 0.43 | | | no: congestion control and cold disks need them. It shows what they cost |
| `hnM`; with `frP` at 16 KB; `hnw` to relays | 0.60 | 0.45 | 0.49 | 0.73 | |

At 16 KB the loop takes 0.8 of a core, or 7 µs a block, and 11 to 12 cores are busy. Even with all 16, 2.8 s a GB would allow 0.59. No one function has over a tenth of the loop but the interrupts that its writes and wake-ups cause.

With what was kept, in three runs of 3 s each, by turns, on a quiet 32-core EPYC, in Gbit/s:

| | `3b513ea8` | `db92856d` | the mended bare loop | share | aim |
|---|---|---|---|---|---|
| 1 MB | 52.6, 55.7, 57.1 | 57.7, 61.1, 62.0 | 123 to 131 | 0.47 | 0.6 |
| 16 KB | 26.7, 28.3, 29.3 | 29.6, 31.2, 32.7 | 85 to 93 | 0.34 to 0.35 | 0.5 |
| 1 MB, MTU 1500, 1% lost | not run | 41.8, 41.6, 43.9 | 116 to 119 | 0.36 to 0.37 | 0.4 |
| 1 MB, to relays | not run | 58.6, 57.4, 61.0 | 82 to 88 | 0.69 to 0.72 | 0.8 |

Two of the 16 cores idle in all but the second row. 110 KB was not run again, and against the mended loop probably misses its 0.5.

With samples of 16 bytes, in a first epoch under `peers`, the profile is flat: 60% in the encoders, 23% in the loop and 17% in the planner, of which half is `Seats::worker`. Nothing was tried there.

## What listeners cost a bare loop

The real sender is heard by an auditor, and the bare loop by nobody. Commit `ba5fac40` also times the bare loop while the auditor's sockets take every datagram. It was never run on a quiet machine, so it is not in the tree.
These are single runs at `609165cf`, with `--seconds 2 --corpus 2GB`, at a high priority on 32 cores under a load of 100 to 280. In Gbit/s:

| | `TRY` | bare | bare, if heard | the sender | its CPU s a GB | its cores |
|---|---|---|---|---|---|---|
| 1 MB | | 99.6 | 72.4 | 40.5 | 2.04 | 10.3 |
| | `dswpl` | 97.8 | 60.6 | 41.0 | 2.20 | 11.3 |
| | `dswplnWc` | 102.6 | 74.6 | 28.7 | 2.12 | 7.6 |
| | `d2` | 81.3 | 57.8 | 38.7 | 2.19 | 10.6 |
| 16 KB | `d` | 64.1 | 52.9 | 12.1 | 3.98 | 6.0 |
| | `daAbnWc` | 64.2 | 55.4 | 10.4 | 3.65 | 4.7 |
| MTU 1500, 1% lost | `d` | 81.0 | 66.5 | 30.3 | 2.98 | 11.4 |
| | `dswnW` | 83.8 | 59.6 | 22.8 | 2.99 | 8.6 |

`2` gives the bare loop our second pass through memory. `d`: trainers discard what they have read. `s`: pieces of a quarter the size. `w`: frames are put together in the cache, headers and all, and then written out in whole lines.
`p`: the start of each page of the next burst is prefetched. `l`: 16 lanes. `n`: busy threads take the lowest priority. `W`: three times the lead and the window. `c`: four times the chunks in hand. `a`: no advice to the kernel before reads.
`A`, `b`: batches of announcements, and of work, three times as long.

**At 1 MB, being heard leaves a bare loop 0.62 to 0.73 of its rate.** Of the 123 to 131 Gbit/s of a quiet machine that would be 76 to 96, so behind this veth even a sender with no protocol at all would probably miss 100 on 16 such cores.
**With the second pass too it made 0.58,** which is under the aim of 0.6. So that aim seems to need lanes that read, hash, XOR, seal and send in one pass. They were not built; in the bare loop one pass is worth up to a quarter more.

The rows at 16 KB and with loss are far from that bound, and what holds them was not removed. Only the second trial at 16 KB lowered the CPU for a GB. The load hides what any trial does to the rate: most of all `n`, which hands the cores to other work.

The interface's counter, read every 20 ms, shows some of the idle cores. In each epoch of about 3 s the link stood still for 40 ms, ran for 120, and stood still for 140 more. We take the second pause to be the wait for trainers that keep their slices, which `d` should end; that is not confirmed.
Without packet steering, the sender's CPU for a GB went from 2.16 to 2.30 s, at the same rate.
