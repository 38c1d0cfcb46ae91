# A cheap data path

**The problem.** At 100 Gbit/s the relays deliver 79 GB/s, so a tenth of a second a gigabyte is eight cores. The relay took up to
1.64 times the CPU of a bare socket copy, against a limit of 1.5, and three times with TLS.

All figures are from one 32-core AMD EPYC VM that was busy with other work (load 7 to 90), with stores in `/dev/shm`.
"Before" is b5a1cd1. Profiles are `perf record -e cpu-clock`.

## CPU for each byte

`cpu_per_byte`, whose bare loops were not touched. Seconds a gigabyte, and in brackets times the bare loop, least to most:

| | before, 8 runs | after, 9 runs | TLS before, 4 runs | TLS after, 5 runs |
|---|---|---|---|---|
| sender | 1.37-1.76 (1.33-2.00) | 1.19-1.57 (1.09-1.43) | 1.66-1.91 (1.62-2.19) | 1.42-1.61 (1.22-1.58) |
| relay | 0.28-0.33 (1.10-1.56) | 0.26-0.30 (0.84-1.29) | 0.56-0.67 (2.38-3.20) | 0.41-0.60 (1.86-2.54) |
| worker | 0.70-0.88 (1.08-1.39) | 0.73-0.89 (1.09-1.33) | 0.90-1.15 (1.73-1.89) | 0.93-1.07 (1.53-1.69) |

By the medians the sender gained a fifth, the relay a tenth, and the worker without TLS nothing that shows above the noise.
The bare relay itself ranged from 0.17 to 0.32. The 8-core VMs on which the limit was first missed were not measured again.

- **Buffers were the wrong suspect for the relay.** Zero-filling was 1% of its time, and 4% of the worker's. Long messages now
  land in a pool (`wire/src/pool.rs`) all the same, and the sender frames into one. The sender also reads both ends of a ring
  straight into their packets, so only the middle sample is XORed, and nothing is cleared first.
- **Its largest cost was waking its readers**, which on loopback the writer pays for: a worker woke for each 64 KB packet of a 2 MB
  message. A node now sets `SO_RCVLOWAT` to what the message still lacks. The relay is then 95% system calls, nearly all `writev`.
- **Not built: `tee` and `splice`.** Copying into socket buffers, and getting and freeing their pages, is 30% of what is left. But
  a job beyond loopback uses TLS, where they are no help, and this kernel has no TLS of its own to try.

### TLS

The pool first made the relay *worse*: 0.84 s/GB. rustls allocates each 16 KB record and frees sixteen at once, and glibc gave
that memory back to the kernel every time. It had not before only because freeing a large buffer raises its threshold. Nodes now
set the threshold themselves.

| sealing 16 KB records, s/GB | AES-256-GCM | AES-128-GCM | ChaCha20 |
|---|---|---|---|
| `ring` | 0.13-0.14 | 0.13 | 0.48 |
| `aws-lc-rs` | 0.07-0.09 | **0.06-0.08** | |

`aws-lc-rs` has AVX-512 code, no longer needs cmake, and brings a post-quantum key exchange, so it replaced `ring` everywhere. It
costs 35 s more CPU in a debug build, 2 MB in each node, and about 30 ms once in each process that uses TLS.
Left out: rustls's unbuffered interface, which by its source saves one copy on reading and adds one on writing; larger records, which
TLS forbids; and encrypting a burst once for all its receivers, which would be our own cryptography.

## A second look

On 8-core VMs the sender had reached 2.2 times its bare loop, and the relay with TLS 2.1. These figures are from 8 cores of the
32, while other work made everything up to twice as dear from one minute to the next. So options were compared inside one
running job, taking turns every 0.4 s. "Before" is a30ca40, and `cpu_per_byte` ran five times for each column, in turn:

| | before | after | TLS before | TLS after | TLS after, times the bare loop with the cipher |
|---|---|---|---|---|---|
| sender | 1.34-1.62 (1.09-1.65) | 1.32-1.71 (1.09-1.50) | 1.74-1.89 (1.29-1.89) | 1.59-1.86 (1.46-1.71) | 1.36-1.48 |
| relay | 0.22-0.31 (0.88-1.16) | 0.25-0.33 (0.97-1.49) | 0.51-0.56 (1.98-2.70) | 0.40-0.44 (**1.76-2.03**) | 0.86-1.26 |
| worker | 0.59-0.87 (0.96-1.28) | 0.61-0.90 (1.04-1.40) | 0.74-1.07 (1.07-1.77) | 0.82-1.08 (1.45-1.72) | 1.13-1.34 |

Only the relay with TLS gained more than the noise, and **it still misses 1.5**. So does the bare copy loop once it does nothing
more than AES-GCM: it took 1.5 to 2.4 times the plain one. The example now prints that too. Without TLS, relay and worker did not change.

**The relay paid for packets, not for copies.** 256 KiB of records is a few hundred bytes more than four of the kernel's packets, so
each write made a fifth. Seconds a gigabyte, in one job:

| sealed at a time | 256 KiB | 8 full packets | 4 | 2 | 1 | 256 KiB with `MSG_MORE` | with `TCP_CORK` |
|---|---|---|---|---|---|---|---|
| relay | 0.66 | 0.53 | 0.56 | **0.50** | 0.50 | 0.71 | 0.76 |

120 KiB fits two packets on Ethernet as well, and with an MTU of 1,500 took 0.71-0.74 to 0.55-0.57. Why the two options made for this
purpose do harm was not found; the kernel here paces with BBR, whose timers were an eighth of the relay's time without TLS.
Keeping only 256 KiB unsent in each socket saved 0, 6, 8 and 11% more. It cost 18% without TLS, so it is set only with it, and it was
not tried on a network that is slower than the relay.

No gain: serving the receivers in turns so that plaintext stays in the cache; reading 256 KiB ahead (2%); and sealing out of place
through a cipher of our own for rustls, which was 6% *worse*, since rustls 0.23 wants the record's memory filled first. A record layer
of our own could save the copies, 8 to 18% of the profile, but is not worth its risk. rustls 0.24, not yet released, seals into the caller's buffer.

**The sender** faulted in 7,000 to 10,000 pages for each gigabyte: it has about 50 MB of blocks under way, and its pool kept 24 when the
stream paused. With 64 MiB there are none. In two jobs that took turns this saved 1 to 7%, and on a lossy link it adds 25 MB to the peak.
Little else was to be had, and on the VM where it was 2.2 times its bare loop it may well still be over 2.

- Reading, hashing, XORing and framing in pieces of 64 or 128 KiB, straight into the frames, saved 10 to 15% in a loop by itself beside
  a job, but 1, 1, 1 and 7% in the sender. It would also cut each read of a slow disk into eight or more. Dropped.
- Framing in place saved 6% of that loop, and XOR with AVX2 2%. Neither was built.
- Queues of 2 MiB in place of 16 saved nothing, and opening a file for each read is 2% of the profile.

## A fast lossy link

    taskset -c 24-31 reshuffle bench --workers 24 --samples 2400 --sample-size 1MB --rate 2Gbit --loss 0.01 --epochs 6

Four runs each. The bytes need 1.55 s.

| | periods | relay, CPU s | workers, CPU s | sender, resident | repair an epoch |
|---|---|---|---|---|---|
| before | 3.06-5.31 s | 19-22 | 50-55 | 749-814 MiB | 11-17 MB |
| after | 1.58-2.04 s | 6-7 | 23-31 | 159-223 MiB | 7-8 MB |

The quietest run after, at a load of 14, had periods of 1.58 to 1.72 s; the others shared their cores with a load of 50 to 90.

- **The relay** copied a burst for each receiver that lost any of it. It now sends slices of the one buffer.
- **The workers cost more, and had not been suspected.** Over half their time was Reed-Solomon: the library's transform works out
  every shard, when two of 223 are lost. Lagrange's formula gives one shard for one multiplication of the block
  (`wire/src/repair/parity.rs`, on the library's field arithmetic). The sender likewise makes only the parity that is asked for, and
  stores none. The cost now grows with the loss, and by the count of multiplications meets the transform's at about 10%.
- **The sender** kept four seconds of blocks for workers that ask late. It now keeps 96 MiB, and the recipes of 32,768 blocks, which
  it makes again from the corpus if it must. No run fetched a sample. The price is a second read for a late request; a sender
  at 12 Gbit/s has only 60 ms of whole blocks, and how often it would read twice is not measured.

## Unfinished messages

A peer that had sent one message could hold 32 MB on each of its links. Unfinished messages now share 224 MiB, beyond which the link
with the oldest is cut, since honest ones are unfinished for moments. Making links wait for room would let a stalled peer hold up
all the others. A turn no longer ends inside a long message, or a busy worker would hold one for each relay.

## Unsent messages

Each link could hold 256 MiB of answers, and that was looked at only once a turn, in which a peer can ask 100,000 questions. Forty links
that each asked a master for its status 40,000 times, and read nothing, took it to 10.3 GB. Now the bounds are kept as each message is
queued, and all links share 2 GiB. The same flood peaks at 4.0 GB, as a short message's buffer can be twice its length.

Adding up the links' queues would not do: a relay's may honestly come to 8 GiB, most of it the same broadcasts. So when that sum is over
the bound, the queued pieces are sorted by address and counted once. Nor can the bound be much lower, since a relay waits only once its
workers are about 1 GiB behind in all, and with `uncoded` none of that is shared. On a small machine the bound is lower,
so there a relay waits sooner too, at half of it, though never before its workers are 1 MiB behind each.

## The part of an epoch that more senders do not shorten

A trace of the master's horizon and sweep, with `--senders 4 --relays 4` and 1 MB samples. A stream starts within 0.12 s, mostly 0.02.

- **The link waits for the slowest trainer.** With a spare of 2 the horizon stays low until trainers have read their slices and
  asked again: 17 to 20% of the stream at 180 samples a worker, under 1% at 15. With `--workers 240 --samples 3600 --rate 4Gbit`
  the bytes need 1.14 s. Periods were 1.59, 1.48 and 1.38 s, and the link stood for 0.42, 0.33 and 0.23 s: nearly all of the
  excess. With a fourth slice of `--disk` they were 1.32, 1.31 and 1.25 s. On [separate machines](on-real-machines.md), eight Python
  trainers shared two cores, so this is the likeliest cause of their 0.8 s. That was an inference, and [a later look](a-slow-relay.md) found more in the relays.
- **A slow sender finished last.** Each had 24 chunks in hand whatever its speed, and with eight senders that is a fifth of the
  stream. Near the end each now gets its share, by its speed, of what is unsent. In a model of the sweep alone, one sender of eight
  at half speed cost 16% and now costs 1%. On processes, with one sender starved of CPU, the change was lost in the noise
  (0.67 and 0.59 s before, 0.74 and 0.51 s after).
- **A slow relay holds 16 MiB from each sender** when there is no cap. With one starved of CPU, a window of 50 ms of its measured rate
  took periods from 1.39 and 0.80 s to 1.31 and 0.56 s. Dropped: it would throttle any relay that is more than 50 ms away.

## Headers

A block of one frame is never assembled or asked about, so its frame lost the block's id and shard number: 6 bytes for 18. At 64 B
a sample (`--workers 240 --samples 240000`) the gain went from 2.62 to 2.72, and `plan` is within 0.4% of `bench`. Of a ring's 296
bytes, 128 are payload and 96 are hashes, so no header could take it past 3.6. At 16 KB all headers together are 0.7% of the link.

Left alone: addresses of three bytes would save 2% at 64 B, but two of 1,000 workers would share one, and each other's traffic, in
one job of 34. Numbering the workers needs a table that relays and late blocks agree on. [Aliases](what-a-header-weighs.md) later got round both.
