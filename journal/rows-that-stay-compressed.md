# Rows that stay compressed

**The problem.** Most text comes as Parquet or compressed JSONL, and we could only refuse it. Repacked as tar, 23 MB of text became 102 MB,
which throws away most of a gain of 6. Three things were wanted at once: rows as samples, compressed on the link and on disk, and slices that no update of a
compressor can change. The last is the hard one. `ring` draws ring-mates of like size, so ids go by size, and a slice depends on every sample's size.

## Keeping slices apart from the compressor

| option | slices | cost |
|---|---|---|
| rank by compressed size, and pin zstd for ever | fixed only by a promise never to update | none today |
| write our own encoder, frozen by test vectors | fixed | a compressor to maintain, for no idea of ours |
| rank by uncompressed size, and give nodes only those sizes | fixed | every budget and forecast is about twice too large |
| **rank by uncompressed size, and carry both sets of sizes** | fixed | ring-mates pad a little more |

The size profile keeps its runs by uncompressed size, and says for each run what its samples weigh when stored. Only `ring`'s lanes read the first; disks, streams and
forecasts read the second. Bounds on a stored size are then wide, which makes a worker more careful with its room, and is never wrong.

What is left: the digest covers stored bytes, since XOR needs every sender to make the same ones. So new zstd output means a new job id with the same slices.
A test pins that output, so that an update cannot change it unnoticed.

## A row's bytes

| option | why not |
|---|---|
| one row of Arrow IPC | its framing is hundreds of bytes, its layout is the library's to change, and trainers would need pyarrow |
| JSON | no bytes, no dates, and images grow by a third |
| values only, with the schema sent once | every node would have to carry the schema to trainers |
| **MessagePack, with the columns' names** | names cost a few bytes a column, which is much only for wide tables of numbers |

Each row is compressed alone, with no dictionary. On English in rows of 2 KB a dictionary would shrink a row 2.76 times instead of 2.09. But every trainer would need it,
and training it is one more thing that depends on zstd's version.

No node knows that a sample is compressed. The trainer's library sees it from the first eight bytes: four from a hash of the key, then zstd's own magic. The magic alone would
have unpacked a user's `.zst` files. Indexing checks that no other sample starts with those eight, so this is a rule and not a guess.

## Staging

A row of Parquet lies in a compressed page among thousands, so reading rows in shuffled order would read the corpus thousands of times. Senders keep a copy instead.

- **The copy is made while indexing,** or the storage would be read twice. A master on its own machine has no room for it, so it stages only when told where.
- **A copy is named by its hash, and never synced.** Senders hash all that they read anyway. One that is lost or rotten is made again, so there is no state to recover.
- **Plain JSONL and MDS are staged too,** though they could be read by range. That is one path instead of two, and their text is compressed. The cost falls on
  uncompressed MDS of images, which needs room that it could do without. Token files are read in place.

## What it comes to

`make bench-rows`: 16 workers, one sender, `ring`, five epochs, English in rows of 2 KB. Every figure is a share of the zstd Parquet files' size, and exact.

| text | rows | text itself | staged | read from storage, in all | link, first epoch | link, later epochs (aim: 0.3) |
|---|---|---|---|---|---|---|
| the books that come with Rust, the default | 1,395 | 2.86 | 1.38 | 1.000 | 1.51 | 0.258 to 0.265 |
| the manuals of Linux 6.1 and Python 3.11, by `--text` | 14,289 | 2.83 | 1.32 | 1.000 | 1.43 | 0.236 to 0.245 |

The same run sets one loader process beside `StreamingDataset` on uncompressed MDS, in samples a second: the median of five rounds, and the worst. The 32-core VM was busy with other
work, with a load of about 30, so trust only the order. The two rows for text show how far the figures move.

| | reshuffle | Streaming 0.13 |
|---|---|---|
| text, first row above | 58,000 (47,900) | 10,300 (7,700) |
| text, second row | 41,700 (39,600) | 6,100 (5,400) |
| JPEGs of 110 KB in Parquet, not decoded, second run | 5,500 (3,600) | 3,900 (3,200) |

Before workers read their samples back, the JPEGs came at 17,000 a second. We blamed reading back, which then dropped from the page cache
the very samples that the trainer of a lone worker was reading. That was [one of two causes](#a-loader-that-faulted-its-memory-in), either of which is enough.

Ranking by uncompressed size costs little on text, and more where rows compress very unevenly. These are gains over five later epochs of `reshuffle bench --workers 16`:

| corpus | gain | largest worker |
|---|---|---|
| 429,000 rows of that text, 950 B each when stored | 5.14 to 5.21 | 83 MB |
| as many plain samples of 900 B, sigma 0.2 | 5.43 to 5.47 | 85 MB |
| 32,000 rows of 4,000 B, of which 0, 500 or all are random | 3.59 to 3.75 | |
| 32,000 rows: half 2,000 random bytes, half 8,000 that compress to 400 | 2.98 to 6.72 | |

In the last, lanes that are equal before compression are not equal after it, so epochs differ. A rough estimate of compressed size, frozen as our own, would mend both. It was not built, since
no real corpus at hand needs it.

Arrow and Parquet take the unstripped program from 20 to 31 MB, and the other stores to 34. A worker takes no more memory for rows than for plain samples.

## A loader that faulted its memory in

Once reading back used direct reads, the JPEGs came at 13,000 a second again. A profile showed only the hash and the copies. But the same loop ran at 4,400 when it found its data
already written. These are five rounds each of one process, with its page faults and reads from the device counted:

| the loader's process | samples a second | page faults a sample | MB from the device, a round |
|---|---|---|---|
| had written the data itself, as the benchmark's did | 11,500 to 13,700 | 0 | 0 |
| fresh | 4,000 to 4,600 | 51 to 54 | 0 |
| fresh, with `MALLOC_TRIM_THRESHOLD_` and `MALLOC_MMAP_THRESHOLD_` raised | 17,200 to 19,100 | 0 | 0 |
| the same, with `O_DIRECT` refused to the worker, which then drops ranges from the cache | 3,800 to 5,300 | 0 | 250 to 460 |

The last row bears out the old guess, and is still what a file system without direct reads costs a lone worker. The second was new. The dataset read a whole batch and then transformed it, so it held
14 MB, which glibc gave back to the kernel after each batch. Freeing one large block raises its thresholds for good, so the benchmark could hide that.

Now each sample is transformed before the next is read, and the benchmark gives each loader a fresh process. Setting malloc's thresholds was not chosen, since the process is the user's.
These are the medians of three runs of `make bench-rows`, with the worst round of all, under a load of 50 or more:

| | reshuffle before | reshuffle at `42bdc98` | Streaming 0.13, beside the latter |
|---|---|---|---|
| text | 54,300 (33,400) | 46,500 (34,300) | 9,400 (7,900) |
| JPEGs, not decoded | 5,200 (4,400) | 20,000 (15,100) | 3,400 (2,500) |

Text is the same within the noise. The gain is this large only where items keep their bytes. A loader process whose transform returns one number went from 12,900 and 14,000 to 14,800 and 17,200,
and one that decodes images will hardly notice.

## What the real writers taught

- `datasets` leaves the results of `map` as `cache-*.arrow` beside the data, and Streaming leaves an unpacked shard beside the compressed one. Either would have repeated every row.
- An Arrow stream that is cut between two batches reads as a shorter one in the library, so we require its end marker.
- Of 22,000 randomly damaged Parquet and Arrow files, nine made the Parquet library panic. That is caught, so that the error still names the file.
- Python writes `NaN` into JSON, which a strict parser refuses.
- My own test data had a changed schema: a file whose lists are all empty gets `list<null>` from pyarrow.
- `datetime + pandas.Timedelta` drops nanoseconds without a word. Only comparing every type with pyarrow's own reader showed it.
