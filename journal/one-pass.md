# Reading, hashing and sending in one pass

**The problem.** [One multicast sender](one-multicast-sender.md) made 61 Gbit/s, or 0.47 of a bare loop, where we aim at 100 and 0.6. Encoders wrote frames to main memory, and other threads read them back to seal them.
In a profile, AES-GCM took 0.27 s a GB on those cold frames, and 0.11 on hot ones.

## The design

    the loop: route, pace -> an encoder: read, hash, XOR, seal, send -> the loop: announce

We had three reasons not to build this.

| objection | answer |
|---|---|
| A batch must be paced before it is read | It is charged by the size profile's estimate, and that is put right afterwards. That is coarse, so it is done only from 16 Gbit/s on, and never for an object store. Below that, cores are to spare |
| Blocks could not take turns, which slow ports need | One thread makes 5 Gbit/s, and sixteen interleave by themselves. A block takes this way only if at most one active worker in eight receives it |
| Repair needs a copy | A block can already be made again from the corpus. Each request has the next 16 blocks also written to memory, so under steady loss all are |

Most of a block leaves before its hashes are known. That is safe, since workers use only what is announced. A batch that fails comes back through the same code as before.

Fetches and early starts need an order among blocks, so during those the stream takes the queue. The two ways share one cap, and can be mixed.
The simulation never reaches such rates. So `sender/tests/one_pass.rs` drives this way on a clock of its own, and `make roofline` checks it with real workers.

Options that we did not build:

- **Sealing in the encoder, and only sending elsewhere.** That moves the cold read from the cipher to the kernel's copy. Reading the corpus shows that to cost as much, 0.2 s a GB.
- **Sending a whole block just after it is encoded.** Its 2 MB do not fit a core's cache.
- **`vmsplice` and `splice`,** which would spare the kernel's fresh pages even on a veth. Nothing tells when such a page is free again, so a slow receiver's datagrams would be overwritten. `MSG_ZEROCOPY` does tell, but copies for a local receiver, so we could not have measured it.

## What each change gave

The trials are commit `6a59633a`, chosen by variables. One run of 2 s each, on a quiet 32-core EPYC without GFNI. In Gbit/s, and CPU seconds a GB:

| | 1 MB | 16 KB | MTU 1500, 1% lost |
|---|---|---|---|
| two passes, and trainers that keep their slices | 60.2, 1.85 | | |
| one pass, with those trainers | 67.1, 1.65 | | |
| two passes, and trainers that discard | 63.0, 1.88 | 34.0, 2.83 | 48.8, 2.27 |
| one pass, with those | 75.5, 1.61 | 37.7, 2.97 | 49.4, 2.40 |
| and one look-up in the manifest for a sample, where there were two | | 39.6, 2.82 | |
| the bare loop | 122 to 133 | 91 to 94 | 116 |
| the bare loop, if it is heard | 79 to 94 | 66 to 70 | 79 to 82 |

**The trainers are a change of the benchmark, and no gain of the sender's.** They kept their slices, so in each epoch of under 2 s the stream waited 160 ms for room. They now discard as the PyTorch dataset does.
Under loss that is all of the rise from 42 Gbit/s: one pass gains nothing there, since the frames go to memory anyway, and parity reads them back cold.

**Parity with GFNI.** The library's widest engine is AVX2. With two affine instructions for 64 bytes, the transform and the products fell from 1.12 to 0.55 times the time in BLAKE3, which is 5% of a lossy sender's CPU.
That is one profile each on a busy EPYC that has GFNI. The quiet machine had none.

These changed nothing beyond the noise, and were dropped:

| trial | 1 MB | 16 KB | to relays |
|---|---|---|---|
| none | 75.5 | 39.6 | 62.3 |
| pieces of a half, and of a quarter the size | 76.8, 75.3 | | 60.5 at a quarter |
| no pace for each receiver | 76.9 | | |
| twice the batches under way | 78.8, but the same share | | |
| both, and announcements held three times as long | | 39.3 | |
| eight bursts in a row from one port, so that fewer far cores are woken | 77.0 | | |
| no advice to the kernel before reads | | 38.7 | |
| encoders at the lowest priority | | | 59.6 |
| huge pages for the heap | | | 60.6 |

## Results

Three runs of 2 s each, by turns, with trainers that discard in both. Other tenants of that host took up to 7% of the cores' time, and the bare loop at 1 MB ranged from 92 to 128 Gbit/s. So compare the shares, in brackets.

| Gbit/s | `b7fafaee` | `49ef6402` | aim |
|---|---|---|---|
| 1 MB | 60.3, 57.4, 47.7 (0.47, 0.52, 0.49) | 50.7, 64.9, 66.1 (0.55, 0.58, 0.58) | 100 (0.6) |
| 110 KB | | 51.6, 58.0, 59.1 (0.57, 0.54, 0.53) | (0.5) |
| 16 KB | | 26.4, 37.0, 36.1 (0.37, 0.41, 0.43) | (0.5) |
| MTU 1500, 1% lost | | 34.0, 46.8, 43.7 (0.41, 0.40, 0.38) | (0.4) |
| to relays, for which nothing was changed | | 38.5, 62.4, 64.6 (0.68, 0.75, 0.75) | (0.8) |

## Under a cap and under faults

One run each on a busy machine, with four real workers whose trainers checked every sample.

- With `--rate 20Gbit` the kernel counted 19.7 Gbit/s over whole epochs, and mostly 18 to 22 in each 40 ms. No repair was needed.
- A worker and then the sender were paused for 0.3 s, and again for 1.5 s. Repair came to 0.1%.
- Samples of 50 MB, which take many stripes, also went in one pass.

## What bounds the misses

**100 Gbit/s cannot be shown on these 16 cores behind a veth.** A loop with no protocol at all misses it once it is heard. The listeners hold each datagram's pages, so the sender's kernel zeroes cold ones, and it interrupts a far core for each burst.
With no listener, as the bare loop is timed, the real sender made 90 Gbit/s in one run on the noisy host: 0.81 of the bare loop, at 1.35 s a GB. For that the row had no real workers, no packet steering, and groups that the auditor had not joined, so nobody checked the stream.

With listeners, in one profile on a busy machine, at 1.50 s a GB:

| | share of the sender's CPU |
|---|---|
| the kernel zeroes pages | 22% |
| reading the corpus | 18% |
| BLAKE3 | 17% |
| interrupts to other cores | 8% |
| AES-GCM | 7% |
| XOR | 5% |
| the event loop | 3% |

The rest is spread thinly, mostly over the kernel's network code. The far side is at its limit too: its sockets overflow, and the auditor finds gaps in 4 to 7% of the blocks. Repair for the real workers stayed under 0.1%.

**At 16 KB** a block costs 90 µs, where the bare loop, if heard, takes 60. We have not measured the difference part by part. Each block has its own receivers, so it takes a system call and an interrupt for 32 KB, where the bare loop fills 63 KB.
Each also takes three reads of the manifest, 3 µs of planning and 5 µs of the event loop. Two cores idle, perhaps for the one planner, which needs over half a core. With none idle the share would be 0.49.

**Over TCP** the frames still pass through memory. A connection's records are numbered, so only one thread at a time can seal for it. With eight relays, one pass would leave all the work to eight threads.
Those eight already take 46% of the CPU, or over six cores, and a third of that is AES-GCM on cold frames. Several connections to each relay would lift this, and are not built.
