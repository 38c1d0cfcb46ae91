# The cold start, against WebDataset

## The aim

With no manifest, epoch 0 should end within 1.5 times WebDataset's time. In 0.4.0 it took over four times as long. `benchmarks/cold_start` measures it, with uneven shards and 4.9 slices of disk a machine.

## Where the time goes

Three runs in turn at `c9444fa8`. The machine's host was busy: its cores waited 323, 184 and 53 s in runs of about 145 s, so the first run is the worst. Cells are the medians, in seconds from the launch, of the last machine.

| | machines | the store's first and last byte | its ports' least time | command starts | PyTorch is imported | ranks have met | epoch 0 ends, each run | WebDataset's |
|---|---|---|---|---|---|---|---|---|
| no manifest | 4 | 0.4, 4.5 | 4.0 | 5.1 | 8.0 | 8.7 | 10.6, 9.0, 9.3 | 7.9, 8.4, 8.2 |
| | 8 | 0.4, 2.5 | 2.0 | 3.2 | 6.3 | 6.9 | 7.7, 7.4, 7.2 | 6.2, 6.8, 6.9 |
| | 16 | 0.6, 2.0 | 1.0 | 3.1 | 6.9 | 7.7 | 15.7, 8.5, 7.2 | 7.7, 6.0, 4.9 |
| a manifest | 4 | 0.6, 7.6 | 7.0, with the sending | 0.7 | 3.2 | 3.8 | 8.3, 8.3, 8.8 | |
| | 8 | 0.7, 2.8 | 2.0 | 0.8 | 3.6 | 4.7 | 5.0, 5.3, 5.1 | |
| | 16 | 0.8, 2.1 | 1.0 | 0.8 | 4.4 | 4.5 | 5.9, 4.9, 4.9 | |
| and an early start | 4 | 0.7, 8.5 | 7.0 | 0.7 | 3.3 | 3.7 | 8.7, 9.2, 8.9 | |

**With 1 GB, 16 machines are still no faster than 8, unless there is a manifest, and then barely.** The store is read at nearly the ports' rate, and from 8 machines on the shuffle is over before the trainers ask. What remains does not shrink:

- Sixteen imports of PyTorch share 32 cores with the transfer, and take 3.4 to 3.8 s in the two better runs, against 3.0 s for eight. Separate machines would not pay that.
- From the store's last byte to the command's start takes 0.6 s with 4 machines, 0.7 s with 8, and 0.8 to 1.1 s with 16. That is for gathering the manifest, starting the nodes and the launch's ballot. [A later trial](quick-polls-in-a-launch.md) timed those apart, and shorter polls gained 0.3 s.
- With no manifest the import begins only after indexing. To start the command sooner would gain the import, up to 3 s. **It was not tried:** a command may write checkpoints, so it must wait until the launch has ruled out earlier ones, which needs the job's id.

With 4 GB, one run each at `eb9fed07`, epoch 0 ended after 20.3 s on 8 machines and 15.0 s on 16. The store was read in 11.3 and 6.9 s, where the ports allow 8.0 and about 4.0. We have not found the cause of that gap.

**An early start** lengthens the pass by 7% in the median, and by 5, 10 and 1% in the pairs. Its first batch came after 5.1, 5.4 and 5.3 s, which is 1.25 times WebDataset's. In one run at `eb9fed07`, LitData's came after 8.0 s and Streaming's after 11.7 s.
Under `relay`, one run each ended after 35.3 s with an early start and 35.6 s without.

**One large file does not come as fast as many small ones.** In one run each at `eb9fed07`, a single tar of 1 GB took 11.0 s with a manifest, against 8.1 s for 64 shards, since it is not [copied while trainers start](the-store-in-a-whole-life.md).
With no manifest it took 25.1 s and two passes, since one port indexes it and no disk holds it. [A trial with stripes](stripes-of-one-large-file.md) took 11.0 s and one pass, and was reverted as unfinished.

## The runs before senders copied ahead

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

- **Sending epoch 0 before trainers ask, where senders have no copies.** [Mirrors have since taken its place](the-store-in-a-whole-life.md#copying-while-trainers-start). It would hide the import too. But the master cannot know that they will ask for epoch 0. A job that resumes on new machines asks for another, and would pay up to a pass more on the link, and with a manifest at the store. That breaks the promise of 1.05 passes, so it needs the user's word, such as a flag of `run`.
- **Dividing one file among senders,** beyond [a trial](stripes-of-one-large-file.md). A corpus of one shard has one holder, and so one port, while it is indexed.
