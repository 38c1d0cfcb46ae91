# Lanes and read-ahead for coded workers

**The question.** Under `peers` a worker has [lanes](lanes.md), [direct writes](direct-writes.md) and read-ahead. What would they do under `relay` and `multicast`?
**Nothing for the rate.** Both missing parts were built, and both were taken out again.

| | what a coded worker had |
|---|---|
| direct writes | Yes: they are the write task's, for every transport. |
| hashing while the bytes are warm, and checksums for the read-back | Yes, in the decode task. |
| writing while they are warm | No. Decoded records waited for the one write task. |
| read-ahead | Only the kernel's, which direct writes turn off. A task read its side information 256 KiB at a time, and waited for each. |

## What was built

`428a1808` has both, and lets the environment choose. `e6a735c1` has the read-ahead in its finished form, and `9f8cf310` takes it out.

- **Landing.** A decode task writes the long records that it yields into lent room, by the lanes' own code. Room is lent only between writes, so such decodes begin only then.
- **Read-ahead.** A decode task first hints at all of its batch's side information, by the call that serving uses. That turns the kernel's read-ahead off.

## Figures

`reshuffle-roofline full-size --slice-samples 1000 --epochs 2`, with samples of 1 MB, the worker on four cores, and its cache emptied every 0.2 s. `benchmarks/variants.sh` at `7888c2cd` ran the variants in turn,
three times, on a quiet EPYC of 32 cores. Jobs in memory ran on other cores meanwhile. Rates are in MB/s, with each run's two epochs.

| | stored | the bare loop | CPU, s/GB | bytes read for each stored |
|---|---|---|---|---|
| through the cache, as shipped | 646, 682; 576, 687; 533, 574 | 600, 743, 659 | 2.05 to 2.24 | 1.77 to 1.92 |
| with read-ahead | 581, 560; 596, 651; 573, 529 | 742, 775, 648 | 2.07 to 2.31 | 1.15 to 1.26 |
| direct writes, as shipped | 585, 594; 705, 748; 584, 590 | 656, 721, 634 | 1.87 to 2.07 | 1.15 to 1.27 |
| with read-ahead | 577, 569; 673, 676; 583, 576 | 676, 692, 623 | 1.79 to 2.15 | 1.15 to 1.23 |
| with read-ahead and landing | 503, 510; 574, 567; 526, 531 | 589, 643, 579 | 1.93 to 1.96 | 1.17 to 1.28 |

In memory, with `--rows worker --sizes 1MB --cores 4`, the worker stored 11.7, 13.9 and 12.4 Gbit/s, and with landing 10.7, 12.9 and 11.1.

- **A cold worker is at its bare loop already,** and at 1.6 times or more of the 330 MB/s that the reference job needs.
- **Landing lost 7 to 16%,** in every pair. Its decodes wait for the write of the records before them, and then take turns at the file. How much each of those costs, and how many records landed, was not measured.
- **Read-ahead saved a third of the bytes read** where writes go through the cache, on a device that reads 8 MiB ahead. The rate did not rise, and direct writes save the same bytes.
- **My wrong guess** came from a disk that others kept busy. There one run with direct writes went from 354 to 420 MB/s to 535 to 623 with read-ahead. So it may pay where a request waits long, as on a network disk. That was not shown.
- **Samples of 4 KB are slow either way:** 33 to 62 MB/s as shipped, for 4.3 bytes read, where the bare loop has 17 to 19. With read-ahead they were timed only once, on the busy disk: 27 and 36 MB/s against 29 and 30.
