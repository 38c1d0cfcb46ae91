# One list for all trainers

Every trainer process was sent the slice's keys, hashes and places in pages. At 2 million samples that was 432 MB and 25 s each.

| option | outcome |
|---|---|
| a file in the worker's folder | not built: it passes the 128 bytes of bookkeeping a sample, fails on a full disk, and cutting it short kills trainers with SIGBUS |
| positions that point into the store's index | not built: a second system call for each read, and a discard would take the key with it |
| **a sealed memfd, passed over the socket** | chosen: no disk, no name, and it outlives the worker |

A list is a table of 8-byte pointers, and records that are appended and never changed. Tasks fill it, 32,768 positions at a time, as soon as the coming slice is on the disk.
The store names each sample that leaves or moves, and the loop clears one bit of its pointer.

`python benchmarks/long_slice.py --epochs 2 --train-s 4`, three runs at 342788aa on 26 cores of an EPYC VM, whose other six were busy: one worker, eight ranks, 2 million samples.

| | |
|---|---|
| from the release until the last rank has its slice, after training | 0.31 / 0.09 / 0.05 s |
| the same in the first epoch, where trainers ask before the list is made. It may include the job's start | 7.8 / 5.5 / 5.3 s |
| a new process, until its first read | 8 / 6 / 1 ms; in the first epoch 0.22 / 0.16 / 0.15 s |
| a rank's own memory | under 0.1 MB |
| the worker, its lists and all ranks, some seconds after a release | 712 to 797 MB |

## What failed

- **Listing ahead was not enough.** Trainers still waited 8 s on a loaded machine, for the next epoch's plan. A slice of 20,000 or more is now handed over meanwhile, and its discards are kept until the plan is in effect.
  The simulation's slices are short, so every other worker there takes all for long ones. At first 4 of 1,200 seeds then failed, since the judge took any request for a sample's place as proof of its loss.
  But a plan that shrinks the data file moves samples, and the trainer's hash sends it to ask. The judge now allows that only if the sample was durable and intact when the request came, and 1,200 seeds pass.
  With that limit set to 1, 4 of 1,200 simulated jobs had a trainer ask for a sample's place without a fault, and none broke another rule. So short slices still wait.
- **Listing samples that were not durable yet, and handing a slice over during a move,** both made trainers ask for places. The simulation found them.
- **`RLIMIT_FSIZE` binds a memfd too.** Trying again each second hung a restarted worker under that limit. It now keeps the list on its heap, and trainers ask for each entry.
- **A full list was handed over with places missing.** Seed 200140060668 reported an epoch that began without a sample. The worker held it, and a trainer that asked would have got the right bytes.
  But syncs had failed for 5 s, each lost copy had been listed ahead, and that used up the list's spare records. A slice or validation part is now handed over only with every place, and a full list grows for that, 4,096 records at a time.
  Beginning a new list would have lost the keys of discarded samples. The judge is unchanged.

## Sizes

A compressed sample's length is in its header, and reading 2 million headers would be a random read each. So the worker notes the length at the end of the index record as it stores the sample, in 1 to 5 bytes.
Older records end in zeros, which read as unknown, and only then is the sample read. A note taken from a stripe counts only once the whole sample has been hashed.

## A loader's CPU

`make loader-cpu` reads through a DataLoader in batches of 64. Three changes were measured only together:

- Small samples are read 64 KiB to a native call, with one look at the lease.
- They are hashed a sample to a vector lane, also with unequal sizes (`plan/src/hash/many.rs`).
- Consecutive indices stay a `range` through positions, read checks and discards.

| µs a sample | ours | LitData 0.2.78 | BLAKE3 from Python | where |
|---|---|---|---|---|
| 100 B | 4.7 | 5.5 | 0.8 | one run on that VM. Eight processes read 6.5 times as fast as one |
| 100 B | 4.9 | 4.3 | 0.7 | one run on a Xeon at a load of 220, before the last savings in Python |
| 4,000 B | 8.8 | 6.4 | 3.9 | the same |
| 16,000 B | 20.0 | 13.2 | 9.8 | the same |

So 4 KB misses its aim. There the native read and hash took 4.0 µs, and 1.1 at 100 B. The rest is Python's, much of it once a batch. Mapping the data file would save a system call and a copy, but a file that shrinks would kill its trainers.

### Discards

A profile showed the largest other cost: a message of discards opens a connection, and one went with every run of 16 samples. These figures are from a shared EPYC at a load of 140 to 330, with the worker
in a debug build. Each is ours over LitData's at 4,000 B, in three alternating runs, so they only show a direction.

| change | before | after |
|---|---|---|
| discards of small samples wait for 4 MiB, or 1/128 of the slice | 2.2, one run with 50,000 samples | 1.23, 1.36, 1.12 |
| then 256 KiB to a native call | those | 1.09, 1.06, 1.28, which is within the noise |
| both, with 100,000 samples | 1.43, 1.47, 1.39 | 1.08, 1.00, 1.02, or 9.0 to 10.3 µs |

So it is about level, and not below. The native read and hash take about 5.5 µs of that. With no discards it is 0.8 to 1.05 times LitData's.

The first try gathered all discards. With no spare, the last few then stayed unsent, and the next epoch never fitted. Now only runs of indices gather, and not in the epoch's last eighth, nor with rounds.

### No zeroing and no copy

In a profile at 4,000 B, Python had 40% of the time, the kernel 32%, the hash 6%, and zeroing a buffer and copying out of it 6%. At 16,000 B the last two had 11%.
Samples are now read straight into their `bytes`, which start uninitialised. Each cell is µs a sample in three runs, with the three variants side by side on a shared EPYC at a load of 30 to 50. So compare each run with the one below it.

| | 100 B | 4,000 B | 16,000 B |
|---|---|---|---|
| before | 4.4 / 4.2 / 4.1 | 9.1 / 8.5 / 6.6 | 23.2 / 25.2 / 16.2 |
| straight into `bytes` | 4.0 / 4.3 / 3.1 | 8.3 / 7.5 / 5.8 | 16.5 / 23.0 / 15.8 |
| and less work in the read checks for each batch | 4.2 / 3.7 / 3.1 | 7.8 / 6.5 / 5.7 | 20.4 / 22.0 / 15.3 |

At 4,000 B the first gives 11% by itself, and the second 5%. The first also mends a slow case: a long sample in a batch that began with a short one was hashed in a single lane.

### Large samples, and a rival that we had set up badly

At 110 KB LitData took 1,800 µs a sample, fifteen times ours, which was too good to be true. By default it decodes a window of samples at a time, and under its own shuffle it decoded each 64 times.
With `batch_decode=0` it takes 51 µs. The benchmark now runs both settings, and we hold ourselves to the better one.

Against that, in one run on the shared machine, we took 82 µs where it and the hash take 75, and at 1 MB 761 against 657.

- Most of that is page faults, for both. With no transform the whole batch is kept, and its memory goes back to the kernel when it is freed. Where runs reuse their memory, as behind a transform, we take about 0.4 of the time.
- `MADV_POPULATE_WRITE` before each read of 64 KiB or more (`69f3c5d6`) took 1 MB samples from 1,475 / 1,614 / 1,441 µs to 1,403 / 1,560 / 1,289, and did nothing that shows at 110 KB.
  With reused memory it went from 531 / 544 / 691 to 688 / 560 / 649. That is the usual case, so it was taken out.
- What is left is probably that `pread` looks up each page of the file, which had 5% of the profile, where LitData keeps its chunks mapped. We still cannot map a file that may shrink.

### Keeping freed memory

The benchmark had been hiding most of those faults. LitData runs in the same process, and it probably raises glibc's limit on kept memory for both, by freeing a large block.
Alone, our loader took 145 µs at 110 KB where the benchmark showed 48, and 70% of that was in the kernel.

| option | outcome |
|---|---|
| fill a `bytes` again once only we refer to it | not built: sizes differ, and the stable ABI cannot shorten one |
| `mallopt` | not built: it overrules the user's settings, and stops glibc from adapting for good |
| **free one untouched block of 128 samples' size, at most 31 MiB** | chosen. glibc then keeps up to twice that, as it does after any such tensor |

Each cell is µs a sample in three alternating runs on a busy machine, with our loader alone in its process, batches of 64 and no transform.

| | 16 KB | 110 KB | 1 MB |
|---|---|---|---|
| each batch is freed before the next is read: before | 17 / 21 / 16 | 174 / 166 / 147 | 1,498 / 1,299 / 1,136 |
| after | 13 / 14 / 15 | 70 / 56 / 62 | 442 / 370 / 425 |
| a loop holds it meanwhile: before | 19 / 20 / 16 | 131 / 109 / 115 | 1,059 / 916 / 866 |
| after | 17 / 17 / 18 | 69 / 65 / 75 | 648 / 600 / 669 |

Peak memory was within 3 MB. Behind a transform that drops each sample, memory was reused already, so we expect no gain there.

[Against LitData](figures-from-before-0-5-0.md#a-loaders-cpu) plus the hash, three runs then gave 0.99, 0.92 and 0.97 at 1 MB, and **1.19, 1.20 and 0.93 at 110 KB, which still misses.**
The rest there is the kernel's copy, which costs as much as the hash, and discards. The benchmark's slice is so short that a message goes for every ten samples, and those took 12% of a profile before this change.
