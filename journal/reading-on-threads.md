# Reading on threads

## The problem

One process reads and hashes about 3 GB/s of large samples, which is less than LitData, since that checks nothing. Loader processes do not help: sending a batch to the trainer costs 5 to 8 times the read. A prototype with four Rust threads gave 3.6 to 10 times our four processes, but it neither repaired nor decompressed, and it had its own loop in place of a `DataLoader`.

## The design

- **The threads only do the existing read early.** `Slice::read_ready` reads, hashes and decompresses the samples that need no word with the worker. The threads run just that. Any sample that they could not read is left to the ordinary read on the trainer's thread, when the loader asks for it. So repairs, waits for an early start or a round, drops, timeouts and Ctrl-C have one implementation.
- **Nothing is noted early.** Checks of the read order, counts, discards and `on_error` all stay where they were, in the loader's call. That is why states are exact: the dataset does not know that a sample was read before.
- **A sample is checked again when it is handed over,** against the lease file and the list. An expired slice or a dropped sample raises as it did.
- **The dataset tells the threads what comes next.** It knows its rank's order, so a read of consecutive indices that follows the last one is enough. For a shuffled batch, or in a loader process, the threads share only the batch in hand.
- **The threads write straight into `bytes` objects,** which the trainer's thread has allocated and no Python code has seen. So there is no copy, and transforms get what they always got.
- **A caller that would wait reads a run itself.** So `threads=1` already doubles the rate of large samples.

## One buffer for a batch

There were two ways. The threads could fill a ring of tensors, as in the prototype. Or a `collate_fn` can copy the samples into one tensor. The ring saves that copy, but a skipped or dropped sample, a compressed one, or a batch that is not the expected one would each need a second implementation, and the program would have to say when a pinned buffer may be used again. `collate_buffer` copies, and leaves the lifetime to PyTorch's pinned allocator. The copy's cost is in the figures. It was removed later: see [batches-in-place.md](batches-in-place.md).

## Figures

Thousands of samples a second through a `DataLoader` with no processes, on a quiet machine of 32 cores. Each is the median of three, followed by the worst run and the CPU µs for a sample. LitData is at the better of 0 and 4 processes. Streaming and WebDataset were not run, since an earlier study had both behind LitData. Below 16 KB, our cold file is evicted again whenever a tenth of it has been read in, and LitData's is not.

| | no threads | 4 threads | 8 threads | LitData | 4 and 8 threads over LitData |
|---|---|---|---|---|---|
| warm, 100 B | 581 (572; 1.7) | 986 (957; 2.5) | 951 (866; 2.8) | 194 (134; 5.1) | 5.1, 4.9 |
| warm, 4 KB | 207 (185; 4.8) | 304 (283; 7.1) | 266 (264; 7.8) | 159 (159; 6.3) | 1.9, 1.7 |
| warm, 110 KB | 16.1 (15.1; 57) | 64.3 (54.1; 78) | 94.6 (62.7; 86) | 34.3 (32.1; 29) | 1.9, 2.8 |
| warm, 1 MB | 2.2 (2.1; 429) | 10.0 (9.3; 493) | 14.4 (12.6; 572) | 4.7 (3.9; 210) | 2.1, 3.0 |
| cold, 100 B | 59 (49; 31) | 78 (59; 29) | 79 (64; 27) | 196 (192; 5.1) | 0.4, 0.4 |
| cold, 4 KB | 75 (67; 32) | 70 (55; 35) | 79 (47; 37) | 114 (99; 8.0) | 0.6, 0.7 |
| cold, 110 KB | 14.7 (13.5; 127) | 17.2 (7.1; 182) | 10.5 (6.0; 226) | 10.1 (9.5; 80) | 1.7, 1.0 |
| cold, 1 MB | 2.0 (2.0; 889) | 2.6 (2.0; 1,071) | 3.1 (1.5; 1,034) | 1.2 (1.2; 635) | 2.1, 2.5 |

The aim was 2.5 warm and 2 cold. It is missed warm at 4 KB, and cold below 1 MB. Short cold samples cost one request each, which only a layout in reading order can cure. The poor worst runs of large cold samples with threads are not explained.

On the shared machine, with four cores, `collate_buffer` took a warm loader from 37 to 24 thousand samples a second at 110 KB, and from 6.8 to 3.4 at 1 MB. Four threads took `Stream` with `pack` from 9.5 to 19.9 at 110 KB, and from 1.4 to 3.6 at 1 MB. `benchmarks/read_rate.py` measures each interface.

## What limits it

Below about 16 KB the trainer's own thread is the limit, and more threads add nothing. At 4 KB with batches of 64, a profile gave it 30% of all CPU time in the interpreter and 15% in our extension and `malloc`, against 52% on the reading threads.

Each batch also costs about 75 µs in PyTorch and in our checks. Touching all of a run's objects in a tight loop, so that their cache lines come back from the other cores together, gained about 5% at 4 KB. That was within the noise, and was not kept.

A `Stream` spends about 5 µs a sample in Python on marks and `pack`, and a stage of the program's own added about 5 more for the check of its order. Both now have a short way for the usual case, whose gain could not be told from the shared machine's noise. They remain Python for each sample, so with short samples threads gain a stream little. Going further needs marks that cover a run of samples.

## A second look

`docs/benchmarks.md` has the later figures, against all three other loaders. They come from a machine with another processor, on which LitData is slower with large samples (21 thousand a second at 110 KB, not 34). So the better warm ratios there are the machine's doing, and no gain of ours.

**The roofline.** At 110 KB, a profile on the shared machine gives 40% of the CPU to the hash and 31% to the kernel's copy, and finds next to no page faults. On the quiet machine, one thread alone takes 50 µs a sample, so four threads and the caller could read 100 thousand a second. They read 80. At 4 KB in batches of 64, the trainer's thread takes 3.3 µs a sample: 1.9 in the interpreter, 0.7 in our extension, 0.4 in the C library and 0.2 in the kernel. The aim of 2.5 times LitData's rate allows 2.5 µs. The interpreter's share is spread over some forty functions of PyTorch and of the read checks, and no single one was worth changing. That aim is still missed.

Each setting was tried alone, with four threads and a warm cache. These are thousands of samples a second, as the median of three with the worst run in brackets.

| change | 4 KB | 110 KB | kept |
|---|---|---|---|
| none | 239 (225) | 78 (76) | |
| prefetch each object's first and last cache line as a run is taken | 273 (273) | | yes |
| gather discards up to 32 MB, not 4 | 274 (246) | 78 (75) | no: it holds room back, and a long slice sends few messages anyway |
| two runs for each thread, not three | 244 (229) | 82 (68) | no |
| runs of 256 KB, or of 1 MB | | 75 (62), 73 (66) | no |

The prefetch, the gathering and two runs together gave only 279 (241), so part of those gains is noise.

A `Stream` told the worker of its discards after every chunk of 64 samples, if the slice was short. It now gathers them as a dataset does. On the shared machine the trainer's thread took about 10 µs a sample at 4 KB either way, so no gain was shown. The cost is in the marks, which are still made for each sample.

## A third look at 4 KB

With four threads and batches of 64, the trainer's thread takes 2.3 to 3.2 µs a sample on the shared machine. A profile of that thread alone is flat: 51% in the interpreter, 18% in our extension, 16% in the kernel and 13% in the C library.
The largest parts that are ours are reading each list entry twice, once to allocate and once to see that it has not been dropped meanwhile (about 12%), `malloc` and `free` of the samples (9%), and waking the threads (8%).
With all three gone the rate would be 1.4 times today's, and the aim needs 1.8 times. So nothing was changed. The rest is the `DataLoader`'s own work for each batch, our checks of the read order, and the call of the transform.
