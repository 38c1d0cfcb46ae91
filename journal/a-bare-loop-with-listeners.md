# The multicast sender against a bare loop with listeners

**The problem.** [One sender](one-pass.md) made 0.57 of its bare loop, and 0.4 with samples of 16 KB. The aim was 0.75 of a loop that has listeners. It is about met at 1 MB, where the sender
got no faster, and **missed at 16 KB, with 0.55 to 0.60.**

## The yardstick

The row's share was against a loop that nobody heard. A second loop was heard, but only as a remark, and differed from the sender in ways that cut both ways. Since `4bac1e73` the share is against this one:

| | the former heard loop | the new loop |
|---|---|---|
| listeners | the auditor | the auditor, and four workers' own sockets, with their groups and filters |
| a burst | always full, even with parts of rings for different receivers | ends with its ring, as each has its own group |
| hashing | the library's | the sender's, which is faster for short samples, from aligned buffers |

It still lacks the workers' stores and trainers, and the null workers, which load the far cores. It is 2% slower than the former at 1 MB, and 6% at 16 KB.

## Results

    make roofline ARGS='--rows multicast_sender --sizes 16KB,1MB --seconds 2'

Three runs each, by turns, on a 32-core EPYC. Its host was noisy: the cores waited for 3 to 21% of their CPU time, and the first run was the worst at 16 KB. In Gbit/s:

| | 1 MB | 16 KB |
|---|---|---|
| the sender at `5570dff5` | 72.5, 40.4, 67.9 | 18.8, 29.3, 36.5 |
| the sender at `61633313` | 70.2, 58.5, 67.8 | 34.4, 40.4, 35.3 |
| the unheard loop, as it was | 115, 110, 133 | 93, 80, 93 |
| the former heard loop | 98, 78, 94 | 69, 60, 68 |
| the new loop | 93, 85, 92 | 63, 67, 64 |
| the medians' shares of those three, before | 0.59, 0.73, 0.74 | 0.32, 0.43, 0.45 |
| and after | 0.59, 0.72, 0.74 | 0.38, 0.52, 0.55 |

**So at 1 MB all of the rise from 0.57 is the yardstick's.** At 16 KB the rates' ranges overlap, and those of the CPU for a GB do not: 3.08 to 3.40 s before, and 2.82 to 3.01 after.

## What each change gave, at 16 KB

The trials are commit `61633313`, chosen by letters in the variable `TRY`. The first four rows add up, and each later one is by itself on top of the fourth.

| | Gbit/s | CPU s a GB | busy cores | cores in the event loop |
|---|---|---|---|---|
| none | 20.8, 31.1, 38.3 | 3.40, 3.17, 2.93 | 8.9, 12.3, 14.0 | 0.60, 0.69, 0.72 |
| the planner keeps its priority (`b14a03de`) | 28.8, 34.7, 40.1 | 3.25, 3.13, 2.76 | 11.7, 13.6, 13.8 | 0.69, 0.73, 0.70 |
| a batch in one pass counts for no memory, so 48 are under way and not 24 (`aa233e2a`) | 32.4, 37.9, 37.0 | 3.21, 3.00, 3.07 | 13.0, 14.2, 14.2 | 0.69, 0.73, 0.70 |
| less work for each block (`14ca1364`, `7b6f1a78`, `85cc5a3c`) | 34.4, 40.4, 35.3 | 3.00, 2.82, 3.01 | 12.9, 14.2, 13.3 | 0.62, 0.66, 0.62 |
| `m`: the manifest is in the sender's memory | 35.4, 44.0, 39.4 | 2.84, 2.55, 2.80 | 12.6, 14.0, 13.8 | 0.62, 0.65, 0.66 |
| `c`: four times the chunks in hand, and plans begun three times as early | 40.4, 40.3, 39.3 | 2.86, 2.83, 2.92 | 14.4, 14.3, 14.3 | 0.67, 0.63, 0.64 |
| `m`, `c`, no advice before reads, a thread's own sockets, and a larger cache in `malloc` | 43.6, 30.9, 41.7 | 2.62, 2.86, 2.71 | 14.3, 11.1, 14.1 | 0.67, 0.61, 0.68 |

- **Keeping the encoders fed helps on a noisy host, and hardly on a quiet one.** The second change lost in the quietest run.
- **The three changes of the fourth row were not timed apart.** The first two are the event loop's, which fell by a tenth: 8 bytes of history for each receiver of a block where there were 32, a search for the group that stops early,
  and blocks kept for repair without a copy. The third is the encoders': no shared counter for each read, and fewer shards that evict each other from the table of open files.
- **`m` saves 7% of the CPU, and was not kept.** It takes 240 MB for this row's 3 million samples, and would take 90 GB for 18 TB of such samples. A mapping takes nothing, but turns a manifest that is cut short, or a file server's error, into a SIGBUS.
- **Of `c`, the sender's half was kept,** below. The master's half matters only to epochs of a second or two, whose segments are small.

## Planning a segment ahead

A plan was begun when 48 batches were left, which is about 10 ms. But a plan is at least one segment, at about 3 µs a block. The row's segments have 230 blocks. Those of 18 TB have 1,450 at 1 MB, and 90,000 at 16 KB,
where the encoders would have waited 0.27 s for each 0.6 s of work (computed). Since `f7f0cb05` a sender in one pass makes each plan while the whole of the last one is sent.
On the clock of `sender/tests/one_pass.rs`, with plans of 5 ms, it filled 0.93 of its cap before, and now over 0.97. It was not timed on a quiet machine.
On six busy cores, with the threshold for one pass lowered, the rows with and without loss passed all their checks at both sizes.

## What bounds the miss

We had guessed that the event loop was full. It takes 0.65 of a core, and the link stands still between epochs for only 5% of the time. **The rest is CPU:** 2.9 s a GB against the loop's 1.9 allow 0.66 with no core idle, and all trials together 0.70.

In one profile on four busy cores the encoders took 1.36 times the bare loop's time, with no one cause:

| | of the bare loop's time |
|---|---|
| a read of the manifest for each sample, and decoding it | about 8% |
| finding the open file twice, and the advice to the kernel | 6%, before the third change |
| 19 allocations a block | 4% |
| more interrupts to idle cores | 4% |
| the block's header, and shared counters | 4% |

The event loop and the planner come on top. To reach 0.75 would take a corpus that opens a whole turn's samples in one call, with no allocation or system call for each. That was not built.

## A worker under multicast

The new row `worker_under_multicast` stored 5.1 to 10.2 Gbit/s, and `worker` 18.1 to 19.3 from relays, for the same CPU a byte. Each of four uncapped senders may send it 40 Gbit/s. A log on a machine with a `net.core.rmem_max` of 4 MB showed them
losing 4 to 17% and backing off to 1 to 5 Gbit/s each. To divide that pace among the senders would not do: one receiver's debt holds up all, so a block of 2 MB would stall a sender for milliseconds. The reference job needs 2.6 Gbit/s.
