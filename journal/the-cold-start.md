# The cold start, against WebDataset

## The aim

With no manifest, epoch 0 should end within 1.5 times WebDataset's time. In 0.4.0 it took over four times as long. `benchmarks/cold_start` measures it, with uneven shards and 4.9 slices of disk a machine.

## The latest runs

These had default settings, and ran in turn with WebDataset at `ad71a188`, on a quiet machine of 32 cores. Cells are seconds, and ratios are those of the medians.

| job | our command starts | our epoch 0 ends | WebDataset's ends | ratio | worst pair |
|---|---|---|---|---|---|
| 110 KB, 4 machines | 5.1, 4.9, 4.9 | 8.6, 8.4, 8.6 | 8.1, 8.1, 7.8 | 1.06 | 1.10 |
| 16 KB, 4 machines | 5.4, 5.4, 5.3 | 9.2, 9.1, 9.1 | 7.5, 8.1, 8.1 | 1.13 | 1.22 |
| 110 KB, 8 machines | 3.0, 3.0, 2.9 | 7.5, 6.0, 6.3 | 7.1, 6.1, 5.7 | 1.04 | 1.11 |
| 110 KB, 16 machines | 2.3, 2.4, 2.3 | 8.0, 5.9, 6.2 | 5.3, 4.8, 5.0 | 1.24 | 1.52 |

**The aim is met in every row.** Each run read the store 1.000 times, in 0.12 to 0.15 requests a MB.

- Epoch 0 now [begins unasked where that costs the store nothing](a-first-pass-in-file-order.md), which hides the import. That should be most of the gain over the first runs, but it was not timed by itself here.
- WebDataset was 0.7 to 0.8 s slower on 4 machines than in the first runs. Against its times of then, the first two ratios would be 1.16 and 1.25.
- 16 machines are no faster than 8 beyond the noise. The command starts 0.7 s sooner, but 3 to 4 s then pass until the first batch, about as long as WebDataset needs for its own.
- With a manifest and an early start, the first batch came after 4.7, 5.1 and 4.6 s, against 3.4, 3.9 and 3.6. That is 1.29 times, within the aim of 1.5. The store was read 1.08 times, in 0.82 requests a MB.
  Epoch 0 ended after 11.7, 12.3 and 11.7 s, against 7.5, 8.0 and 7.8. A manifest with no early start was not run, so these runs do not say how much the early start lengthens the pass.
- With `--train-s 4`, our trainers were idle for 9.3, 8.3 and 8.4 s in epoch 0, and WebDataset's for 6.1, 6.4 and 6.6 s.

## The first runs

All had `--senders auto`, and ran in turn with WebDataset at `ecce4039`, on a quiet machine of 32 cores. Cells are seconds.

| job | our command starts | our epoch 0 ends | WebDataset's ends |
|---|---|---|---|
| 110 KB, 4 machines | 6.0, 4.8, 4.7 | 12.1, 10.8, 10.5 | 7.5, 7.2, 7.4 |
| 16 KB, 4 machines | 5.2, 5.1, 5.0 | 11.3, 11.6, 11.1 | 7.3, 6.8, 7.3 |
| 110 KB, 8 machines | 3.0, 3.1, 2.9 | 8.2, 8.8, 9.3 | 6.1, 5.2, 5.9 |
| 110 KB, 16 machines | 2.2, 2.1, 2.1 | 7.1, 7.2, 6.2 | 5.5, 4.7, 5.2 |

The aim was met narrowly at 110 KB, and missed at 16 KB, where the ratio was 1.55. The worst single pair was 1.69.
Before [file order](a-first-pass-in-file-order.md), with ranges and mirrors alone, one run on four busy cores took 15.2 s. In that round WebDataset took 7.3 s, LitData 9.0 and Streaming 13.5. The last two have had no other run.

With a manifest and an early start, the first batch came after 5.2, 4.9 and 6.7 s, against 3.4, 3.9 and 3.1. At that commit an early start still read single samples, in 9 requests a MB.

## Where the time went in the first runs

With 4 machines and 16 KB:

| part | seconds | the least that the ports allow |
|---|---|---|
| meeting, pulling, hashing, sorting and starting the nodes | 5.1 | 4.2 |
| importing PyTorch, while the network is idle | about 2.3, going by WebDataset's first batch | 0 |
| sending samples to their owners | about 3.6 | 3.0 |
| reading the slice | 0.3 | 0 |

So indexing, hashing and sharing are within 0.9 s of the ports, and we did not profile them further. The largest loss was the idle network.

## What was not built

- **Sending epoch 0 before trainers ask, where senders have no copies.** It would hide the import there too. But the master cannot know that they will ask for epoch 0. A job that resumes on new machines asks for another, and would pay up to a pass more on the link, and with a manifest at the store. That breaks the promise of 1.05 passes, so it needs the user's word, such as a flag of `run`.
- **Dividing one file among senders.** A corpus of one shard has one holder, and so one port, while it is indexed.
