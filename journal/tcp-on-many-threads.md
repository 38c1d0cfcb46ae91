# TCP on many threads

## The problem

At 64043b3a all payload and its TLS passed through one event loop, in every role. On 16 cores a sender reached 0.27 of a bare loop and a relay 0.15. A worker copied each byte five times: from the kernel, into rustls,
out of it twice, and from its frame into the block.

## Who moves the bytes

| | |
|---|---|
| the loop reads and writes all ready links in parallel, and waits | Not built. The multicast sealers worked so, and spent a third of their time waking. |
| each thread has a poll and links of its own | Not built. The bounds over all links, and a machine's word that it does not read, would cross threads. Visits to peers are too short to be worth moving. |
| **the loop polls, and lends one half of a link to any thread until it would block** | Chosen. The bounds stay where they were, and the state machines know nothing of it. |

Threads start once a node moves 200 MB/s, never with under four cores, and end after 10 idle seconds. Four times a second the loop reads for itself. That is how it sees a message's progress, and why a process that was paused still reads before its timers fire.

## TLS

A rustls connection has one lock's worth of state for both directions, and its unbuffered interface still copies each record. This kernel has no TLS of its own. So rustls does the handshake and derives the keys,
through the interface that it has for kernel TLS, and about 250 lines of ours seal and open records. The cipher reads from the payload and writes to the socket's buffer, or the other way, so it is the only copy.
The wire is plain TLS 1.3: a test speaks to stock rustls across key updates. Keys change every 256 MiB, far sooner than they must, so that every job runs that code.

## Blocks of one frame

Frames of 9,000 bytes serve only `--loss` and multicast. Elsewhere a block is now one frame, which a worker decodes in the message that brought it. Its checksum covers the first 9,000 bytes, with the labels; their hashes guard the rest.
A worker so copies a byte from the kernel, and through the cipher.

The first version of that gained nothing. A wrapper around the worker did not pass on the new method of `Machine`, whose default shares the message, and the worker then copied it. A profile showed it, and no test could.

## Results

On an idle 32-core AMD EPYC VM, without LTO; 64043b3a and db4b824 in turn, three runs each unless said. The first three "before" figures are from other machines and a throw-away harness.
db4b824 also has the new encoder and the worker's new store, so the gains are not these changes' alone.

| | before | after | aim |
|---|---|---|---|
| a sender to relays, share of bare | 0.27 | 0.60, 0.62, 0.65 | 0.8 |
| a sender in a first epoch | 0.27 | 0.74, 0.75, 0.79 | 0.8 |
| a relay | 0.15 | 0.88, 0.85, 0.88 | 0.55 |
| `bench --workers 16 --samples 8000 --sample-size 1MB`, median period | 2.38, 2.46, 2.34 s | 1.31, 1.20, 1.20 s | 0.95 |
| its first epoch | 10.5, 8.8, 8.7 s | 4.9, 5.1, 4.8 s | |
| a whole job of 4 workers and 400 MB on two cores, with credentials, epoch 2 | 0.50, 0.47, 0.47 s | 0.43, 0.43, 0.44 s | no worse |
| one worker: coded, between peers, first epoch (one run) | | 1.6, 1.6, 0.9 GB/s | 3.5 |
| `bench --transport peers --workers 16 --samples 4000000 --sample-size 500` (one run) | 4.1 s | 3.2 s | 1.0 |
| 1,000 workers, 120,000 x 32 KB at 427 Mbit/s (one run) | 12.1 s | 12.2 s | 11.7 |

The changes were timed apart only on an overloaded machine, once each. There a sender's first epoch took 1.75 CPU s a GB with threads and records in place, and 1.39 with one frame and the new encoder.

## What bounds the misses

- **The sender to relays** keeps 12 of its 16 cores busy, at 2.0 CPU s a GB where the bare loop needs 1.7 at most. So most of the gap is idle cores. Its eight connections have one thread each, and the bare loop has sixteen.
  With 48 connections, in the first epoch, it uses 14.4 cores. The rest is probably that a block goes through memory between its encoder and its cipher.
- **One connection** has one thread in each direction, which also runs the kernel's TCP. The relay's 1.2 CPU s a GB puts that near 0.9 GB/s on this veth, which is just what one worker gets from one sender.
  More would take several connections between two nodes. That is not built. What holds the other two rows of a worker at 1.6 GB/s was not traced.
- **The whole job** passes 1.26 GB an epoch through one such connection, from the sender to the relay. Trainers read for the first 0.55 s of each period, and wait for the rest. In a profile of a smaller job, the kernel's copies, BLAKE3 and XOR lead.
- **Rows of 500 bytes** wait for the worker's loop, of which a third is cache misses in the tables of the store and the plan. Vouchers are 2% of it, and sockets less.
  A run without vouchers, on another such VM, took 2.85 s. So holding blocks for a verdict may cost a tenth; that was not isolated.
- **1,000 workers**: trainers wait 11.4 s, which is what the bytes need, after reading for 0.8 s. So the stream seems not to get going while a thousand trainers and planners share 32 cores. Nothing was tried.

## When threads start

In whole jobs a relay took 1.4 to 1.8 times the CPU of 0.2.0's. The threads were the cause. They started at 200 MB/s, where the loop alone needs a third of a core, and one was then woken for each write of 32 KB.

These are a relay's CPU seconds on a busy machine, without LTO. The capped job is `bench --workers 200 --samples 12000 --sample-size 32KB --rate 427Mbit --epochs 6`, with the variants side by side.
The other is `bench --workers 8 --samples 16000 --sample-size 110KB --train-s 4 --discard --epochs 4`, with the variants in turn. Each figure is one run.

| threads start | capped | not capped | its first epoch |
|---|---|---|---|
| at 200 MB/s | 5.7, 5.3 | 8.6, 8.9 | 2.5, 2.2 s |
| never | 3.7, 3.6 | 6.0, 6.7 | 5.1, 5.2 s |
| once the loop waits for under half of the time | 5.7 | 8.3, 8.1 | 2.4, 2.0 s |
| **once it uses 0.6 of a core, measured again now and then** | 3.8 | | |
| the same at 0.8 | 3.6 | | |

The third row failed because a loop that is kept from its core does not wait either, and because one such window set a threshold that held for good.
The kept rule reads the thread's CPU time, and its threshold creeps up until the loop has had a window alone.

With 8 workers and 3,000 x 1 MB, not capped, later epochs took 0.48 to 0.70 s under the old rule, 0.43 to 0.78 s under the new one, and 0.49 to 0.99 s at 0.8, in two runs each.
**Without a cap the relay still takes about 1.35 times the CPU of a loop alone.** That buys a first epoch over twice as fast, and a relay cannot know whether trainers are waiting.

In [the job of 1,000 workers](four-thousand-workers.md#a-thousand-workers), one run at `84ca28bd` on an idle VM gave the relay 27.1 CPU s, where it had taken 46 to 47, and 0.2.0 took 26.
Its periods were 11.86 and 11.77 s, so **that job still misses 11.7 s.** Trainers waited as long as the bytes need, after 0.43 s in which they read. Its workers took 461 CPU s, against 389 to 394 at `3c5fa86d` on another VM, which was not traced.
