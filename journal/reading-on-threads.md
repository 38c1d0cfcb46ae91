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

There were two ways. The threads could fill a ring of tensors, as in the prototype. Or a `collate_fn` can copy the samples into one tensor. The ring saves that copy, but a skipped or dropped sample, a compressed one, or a batch that is not the expected one would each need a second implementation, and the program would have to say when a pinned buffer may be used again. `collate_buffer` copies, and leaves the lifetime to PyTorch's pinned allocator. The ring was not built. The copy's cost is in the figures, and is the first thing to remove if large samples must go faster.

## Figures

`benchmarks/read_rate.py` measures each interface.

## What limits it

Below about 16 KB the trainer's own thread is the limit, and more threads add nothing. At 4 KB with batches of 64, a profile gave it 30% of all CPU time in the interpreter and 15% in our extension and `malloc`, against 52% on the reading threads.

A `Stream` spends about 5 µs a sample in Python on marks and `pack`, and a stage of the program's own added about 5 more for the check of its order. Both now have a short way for the usual case. They remain Python for each sample, so with short samples threads gain a stream little. Going further needs marks that cover a run of samples.
