# What a header weighs

**The problem.** A jump may cost 1.05 passes, so a sample must weigh twenty times its headers. Samples of text, or of CIFAR, weigh
0.5 to 4 kB. The docs gave 1.18 passes for 500 B; measured again it was 1.14, and 1.20 with real paths for keys.

All figures are for 57,600 samples of one size and a spare of 2, from `reshuffle plan --json`. *Numbers* are the keys of `--samples`.
*Paths* are a folder of files like `train/n01440764/n01440764_10026.JPEG`, in 1,000 classes.

## Where the bytes go

| bytes, before → after | a sample in a fill | a ring of three in a later epoch |
|---|---|---|
| the message's length and tag | 5 | 5 |
| the frame's checksum and length | 6 | 6 |
| counts, packets and stripe | 4 → 1 | 5 → 1 |
| ids | 2.7 | 8 |
| sizes | 2 → 0 | 6 |
| hashes | 32 | 96 |
| keys: numbers | 5.8 → 3.8 | 17 → 11 |
| or paths | 37 → 23 | 110 → 53 |
| receivers: 16 workers | 12 → 3 | 22 → 6 |
| or 240 | 12 → 5.6 | 26 → 12 |
| **all, at 240 workers: numbers** | **69 → 56** | **170 → 146** |
| **paths** | **100 → 75** | **263 → 187** |

That holds from 500 B to 3 kB. At 16 kB a sample takes two frames and a ring four, of 18 bytes each. The rest is the master's:
24 to 60 bytes a worker and epoch, and before the first epoch the list of members, which is 1.1 kB to each of 240 workers.

## What changed

- **[Keys are packed](../crates/wire/src/key.rs)**: two digits to a byte, and two bytes for what the key, or the one before it in the block,
  has said already. A prefix and suffix agreed for the whole job would save up to 13 more in a fill, but a block would no longer name its samples by itself.
- **[Receivers have short aliases](../crates/wire/src/address.rs).** [Earlier](a-cheap-data-path.md#headers) I saw only shorter hashes, which collide, and
  numbers, which need a table. But a sender knows the members, so it can pick for each the shortest end of its hash that no other has, and a relay
  can answer to all four ends. A worker that is no member may overhear one that is.
- **The usual packets have a name**, in the byte that counts the samples, and a plain sample's size is its payload's.

| passes for a jump; gain. Before → after | 16 workers, numbers | 16, paths | 240, numbers | 240, paths |
|---|---|---|---|---|
| 500 B | 1.139 → 1.107; 5.43 → 5.57 | 1.201 → 1.145; 5.01 → 5.36 | 1.139 → 1.112; 5.40 → 5.51 | 1.201 → 1.150; 5.00 → 5.32 |
| 1 kB | 1.069 → 1.054; 5.88 → 5.96 | 1.100 → 1.072; 5.62 → 5.84 | 1.070 → 1.056; 5.82 → 5.88 | 1.101 → 1.075; 5.58 → 5.77 |
| 2 kB | 1.035 → 1.027; 6.13 → 6.17 | 1.050 → 1.036; 5.99 → 6.11 | 1.035 → 1.028; 6.06 → 6.09 | 1.050 → 1.038; 5.92 → 6.03 |
| 3 kB | 1.023 → 1.018; 6.22 → 6.25 | 1.034 → 1.024; 6.12 → 6.20 | 1.023 → 1.019; 6.14 → 6.16 | 1.034 → 1.025; 6.05 → 6.12 |
| 16 kB | 1.006 → 1.005; 6.35 → 6.36 | 1.008 → 1.006; 6.33 → 6.35 | 1.006 → 1.005; 6.27 → 6.27 | 1.008 → 1.007; 6.25 → 6.26 |
| **least size for 1.05, B** | 1,390 → 1,070 | 2,000 → 1,450 | 1,390 → 1,120 | 2,000 → 1,500 |

These leave out the master's orders. `plan` now counts the least that those come to, having been 0.9% under `bench` for the first epoch of 240 workers
at 500 B. With 16 workers the two agree to 0.01%. With 240 they differ by heartbeats: 0.07% at 2 kB, and 0.16% at 500 B.

CPU did not rise. Medians of five runs of `bench --workers 16` in turn, on a busy machine: with paths at 500 B for 25 epochs, the sender took
9.4 s before and 7.4 after, and workers 23 and 21; with 400,000 samples of 64 B for 5 epochs, 3.5 and 3.3, and 18.2 and 18.6.

## What is left

**500 B cannot meet 1.05**: the hash and the frame's checksum alone need 720. So `plan`, `up` and the master
[say what a jump will cost](../crates/forecast/src/warning.rs) where it is more. They weigh one block for each run of like sizes, which is within 0.003 of planning it.

Not built, each worth under 1% at 500 B: ids and sizes as differences (3 bytes a ring), a lone frame without its length (2 bytes).
Several blocks to a burst would save up to 15 bytes a block, but the relay would have to frame each worker's message itself.

## Ten bytes that had never been counted

The accounting showed that the link was charged a message as a worker gets it, and its receivers, but not the rest of what a sender tells its
relay about a burst: length, purpose, payload and the count of receivers. Those ten bytes cross the shared link too, and are now charged and paced.
Every figure above, and every earlier one in this journal, is without them. They are 0.004% of the scaled job, but take back most of what was won for short keys.
With them, and with the master's orders before the first epoch:

| passes for the first epoch; gain | 16 workers, numbers | 16, paths | 240, numbers | 240, paths |
|---|---|---|---|---|
| 500 B | 1.127; 5.51 | 1.165; 5.31 | 1.142; 5.46 | 1.180; 5.27 |
| **least size for 1.05, B** | 1,270 | 1,650 | 1,420 | 1,800 |
