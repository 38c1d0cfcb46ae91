# A manifest that is read on demand

**The problem.** A sender needs the key, size and hash of any of 18,000,000 samples, in shuffled order, once or more an
epoch. A table on the heap would be a gigabyte in every process, and slow to load after a crash.

All figures are from one 32-core AMD EPYC VM, ext4, warm page cache, with other work running (load 8 to 16):

    cargo run --release -p reshuffle-corpus --example measure_corpus -- CORPUS

| corpus | index | check at job start | manifest | label and read, 1 thread | peak memory |
|---|---|---|---|---|---|
| `synthetic:samples=18000000,size=64` | 1.3 s | under 1 ms | 936 MB | 612,000 samples/s | 470 MB |
| the same on two cores (`taskset -c 0,1`) | 5.6 s | under 1 ms | 936 MB | 598,000 samples/s | 429 MB |
| `synthetic:samples=57600,size=125000,sigma=1` | 0.14 s | under 1 ms | 3.0 MB | 5.6 GB/s | 30 MB |
| 300,000 files of 1,000 B in 300 folders | 1.1 to 1.6 s | 0.09 s | 25 MB | 91,000 samples/s | 165 MB |
| 16 tar shards, 8,000 samples, 831 MB | 0.05 s | 1 ms | 0.6 MB | 4.0 GB/s | 13 MB |

Indexing real files takes about 550 bytes of memory a file, so 18,000,000 loose files would need about 10 GB, once
(extrapolated). Checking them later takes none for each file; see below.

## Reading: `pread`, not `mmap`

Slots have one width, so a label is one read. The few entries with very long keys spill to the end of the file instead of
widening every slot. We built both ways of reading a slot, on the 18,000,000 samples:

| | 1 thread | 4 threads | peak resident memory |
|---|---|---|---|
| `pread` | 590,000 /s | 2,320,000 /s | 469 MB, all of it from indexing |
| `mmap` | 1,680,000 /s | 5,330,000 /s | 956 MB |

The map is nearly three times as fast, and we did not keep it. It makes the whole manifest count as the sender's resident
memory, and a manifest that is cut short, or replaced on NFS, kills the process with SIGBUS where `pread` gives an error
line. The price is 1.1 microseconds a label: 20 core-seconds an epoch at 18,000,000 samples, spread over all senders'
threads. If that ever limits a job, the change is a few lines in `Manifest::entry`.

Each slot has its own checksum, keyed by its id, because one checksum for the file could not be checked without reading it
all. Anyone can forge a checksum, so keys are also checked for `..` and the like each time they are read.

## Noticing a change

The manifest's summary holds the sum of a hash of each file's (path, size, version). A job lists the corpus, adds up the
same sum in whatever order the threads find the files, and keeps no list. Only if the sums differ is the manifest read back
to name the file.

A file's version includes its change time, since `rsync -t` and `touch -r` put the modification time back after an edit.
That alone would refuse a corpus that was merely copied or `chmod`ed, so a file with a new version and its old size is hashed
again, and only different bytes are an error.

## A wrong guess: batching the checkpoint

Indexing the 300,000 small files took 30 s of system time for 4 s of user time, and `perf` put a third of all of it on the
lock of the checkpoint file, to which 32 threads append a record for each file. Batching the records every 20 ms should
have removed that. It gave 1.15, 1.28 and 1.11 s against 1.30, 1.31 and 1.33 s, with system time unchanged: the profile's
next entries were futexes and the table of file descriptors, and the threads presumably queued there instead. At over 200,000
files a second, a cold disk is the limit long before this is. We kept one write a file, which loses nothing on a kill.

## Synthetic corpora store their hashes

They could be computed on demand, with no 936 MB file. But then a sender would generate and hash each sample twice, and
benchmarks would measure work that no real job does. As it is, a synthetic corpus takes the same path as any other, and has
the same digest as the folder that it writes out.
