# Stripes of one large file

## The problem

One large file should come as fast as many small ones, and [it does not](the-cold-start.md). Take one tar of 1 GB, and four machines with ports of 500 Mbit/s.

- **With no manifest,** one port indexes it, which takes at least 16 s. No disk holds its mirror, so the store is then read again.
- **With a manifest,** the file is not copied while trainers start. Ports stand idle for about 3 s, and then each must take in 1.75 slices, which is 7 s.

## The trial

`97fb37de` cuts a tar of over one and a half shares into a *stripe* for each sender. **It was reverted, since it is not whole.**

A sender mirrors its stripe and 512 KiB more, in a sparse file. A first pass in file order treats each stripe as a shard.
To index, each sender begins at the first block of its stripe that looks like a tar header, and goes on for two samples past its end. That beginning is a guess, since a sample may itself hold a tar.
So a stripe counts only from the sample with which the one before it ends, and both must give that the same name, place and hash. Otherwise one sender reads the whole file, as before.

## What it gained

`benchmarks/cold_start` at `2f190127`, on a quiet machine of 32 cores, three runs in turn. Every row has the [quick polls](quick-polls-in-a-launch.md) of that commit. Times are seconds from the launch.

| | | the store's last byte | epoch 0 ends | passes |
|---|---|---|---|---|
| no manifest | one file | 25.4, 27.9, 27.2 | 25.9, 28.3, 27.8 | 2.00 |
| | in stripes | 7.3, 7.7, 6.4 | **11.0, 11.4, 10.2** | **1.00** |
| | 64 shards | 4.4, 4.4, 4.4 | 8.2, 8.2, 8.2 | 1.00 |
| a manifest | one file | 7.4, 9.9, 10.2 | 8.0, 10.4, 10.7 | 1.00 |
| | in stripes | 6.5, 7.6, 6.7 | 9.9, 11.0, 10.1 | 1.00 |
| | 64 shards | 7.4, 7.7, 4.6 | 8.1, 8.2, 7.9 | 1.00 |

**With no manifest, stripes are 2.5 times as fast, and read the store once.** Without them, indexing ended after 17.7 to 19.9 s, and the second pass took the other 8 to 11 s.
The expected failure `test_one_file_that_only_all_disks_together_can_hold_is_read_once` passed with them, in one run.

**With a manifest they gain nothing.** We had expected the 3 s of the import. We also cannot explain the one run of 8.0 s without them.

**The aim is still missed, by 2 to 3 s, and that time is in the download.** The stripes' last byte comes after 6.4 to 7.7 s, where the ports allow 4.0 and shards take 4.4. Joining the stripes takes under 0.2 s.
A stripe can be sent only once all of it is there, so 3.3 to 3.8 s follow, as they do for shards.
The slow download was not traced. One reader takes its ranges in order and begins a new one only when the oldest has come, so our guess is that one slow connection leaves the port idle, where many files would fill it.

## Why it was reverted

These were found by reading the code. Beyond the benchmark and that one test, nothing was run: no fault, no drop, and no comparison of the manifest with that of a single reader.

- A drop erases a mirror by its name, and a stripe has another. The list beside the stripe should lead the eraser to it, but a mistake there would keep a sample that was taken down.
- The overlap is fixed. With samples of over about 170 KB a stripe may not reach its two samples, and the fallback then costs a pass more than today. So does any entry that is left out, such as a hidden file.
- A lost sender's stripe gets no new holder, and while indexing it sends the whole file to the fallback.
- The checks of how a tar ends see only the last stripe's entries, so the manifest's note on the file could differ from a single reader's.
- The deal of the other shards changes, and a whole mirror from an earlier launch is not used. `run` would also warn of room that it no longer needs.
- It covers only plain tars, and the simulation has no stripes.

A next attempt should find the cause of the slow download first. It should then make stripes of a fixed size, many for each sender, dealt like shards. Each could be sent as soon as it has come, and would move to another holder by itself.

## The second attempt

Very uneven shards cost a job of nine machines 1.7 passes. So the aim is now one pass, and speed comes second.

**One sender still indexes the whole file, and passes its bytes to the holders of its stripes** (`corpus/src/sharing/stripes.rs`). Nothing is guessed, the manifest is a single reader's, and token files work as tars do.

- The deal stays as it was, unless a sender is over an eighth above the mean. The ends of its shards then fill up those under the mean. Each holder gets up to 16 stripes, which move one by one if it is lost.
- A stripe is a plain range of bytes, with no overlap. A sample that crosses an edge is read in parts, from both holders. Reading such samples from the store would have been simpler, but a job with room for all mirrors would then need the store in every epoch.
- A stripe's name begins with that of the whole mirror, so a drop finds it by name. Under another version of the shard, a part of a sample has no hash to go by, and is erased anyway.
- A whole mirror from an earlier launch serves for any stripe.

### Figures

`benchmarks/cold_start --loaders client --machines 9 --mb 600 --port-mbit 200`, with 4.9 slices of disk and no manifest. All nine machines ran on three cores of a busy computer. The largest shard has half of the corpus at `--sigma 2.5`, and 62% at `--sigma 3`.

| | runs | passes | requests a MB | epoch 0 ends, s |
|---|---|---|---|---|
| `--sigma 3`, before | 3, in turn | 1.62 | 0.32 | 25.2, 24.6, 23.0 |
| in stripes | | **1.00** | 0.24 | 21.3, 21.3, 21.3 |
| WebDataset | | 1.00 | 0.11 | 22.9, 23.0, 21.8 |
| `--sigma 2.5`, before | 1 | 1.50 | 0.29 | 20.6 |
| in stripes, 32 requests at once | 1 | 1.00 | 0.24 | 26.3 |
| in stripes, as they come | 1 | 1.00 | 0.24 | 17.6 |
| the same under `relay`, three epochs, before | 1 | 1.82 | 7.8 | 71.3 |
| in stripes | 1 | **1.00** | **0.24** | 73.8 |

With a manifest, `--sigma 3` and four machines at 500 Mbit/s, PyTorch's epoch 0 ended after 6.3 and 6.3 s, against 9.2 and 8.8 s before. Both took one pass.

**The first version was slower than reading the store twice.** We had assumed that passing on would overlap with reading. But 32 requests that share a full port all end together: the store was done after 13.7 s, and the stripes then took 10 s more.
A file that is passed on now has two requests in flight, and as many more as it gets through in a quarter of a second.

### What is left

- With no manifest, a large file still comes through one port.
- A staged copy is not cut, so one large compressed shard or table must fit on one disk.
- Shares are equal, whatever the disks' sizes. A launch only chooses which machines get one.
