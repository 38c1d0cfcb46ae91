# What a corpus says of itself

## The problem

Files from the formats' own writers gave wrong samples with no error:

- Energon's validation and test shards were trained on: 10 shards for a training split of 8.
- A missing `-00001-of-00003` lost a third of the rows. A second set of shards, or an unpacked copy, doubled them.
- llm.c's header of 1,024 bytes was trained on, and shifted every window. Megatron's int32 was cut in two under `--token-bytes 2`.
- A TFRecord shard under its usual name was one sample, and so was a folder's marker.

Two limits held for the fix. A corpus that was read rightly keeps its slices and is not newly refused, but for a gap in its shards. And a job that has begun goes on.

## Refuse, or leave out

| option | why not, or why |
|---|---|
| Warn | A warning in a cluster's log is not read, and the model is still wrong |
| Leave held-out and doubled shards out unasked | It guesses between `--validation` and `--exclude`, and between two sets of shards. One command line would give other samples than in 0.2.0, silently |
| **Refuse, and name the flag** | The checks never change which files are samples, so they cannot change anybody's slices |

Samples change in only four places, where one reading is right: a token header is skipped, a folder marker is dropped, so is an index beside tar shards, and a Parquet file gives its row groups.

## Where the flag for a gap lives

`--exclude` of the missing name works, but changes the job's id, and is no use for 900 missing shards. A field of `Selection` would be in the digest too.
So `--allow-missing-shards` is a `Waiver` in the options of indexing. That alone would let a manifest made with the flag vouch, from the cache, for a job without it.
The manifest therefore stores the `Doubt` that was waived, and each new job raises it again. A job that has begun, and a node that joins one, waive every doubt.
Only one doubt is stored, so gaps are checked last: the flag must not hide a doubled shard.

## What keeps right corpora from being refused

- `a.jsonl` and `a.jsonl.gz` are copies only if their first MiB agrees. Names alone would refuse two different files.
- A count with no total is checked only if it is padded, starts at 0 or `00001`, and is at least half there. Years, months and ids are not. Spark's `part-` skips empty tasks.
- A list with none of its training files present has no say: it is of an earlier layout, or the user chose another split.
- A gap that `--exclude` made may be in a folder that the listing skipped. A second listing looks, but only on the way to a refusal.
- Record files go by signature, such as TFRecord's CRC of its first length. `ORC` and `SEQ` alone also start texts, so ORC goes by its last bytes.
  HDF5, `.npz` and `.zip` are often one sample a file, and pass unless they are numbered like shards.
- A window that divides the rows of an `.npy` never spans two, so it is accepted.

## Folder markers

object_store lists `cat/` as `cat`. Asking for each object without an extension would double the requests of some corpora.
The page's own text has the slash, so S3 and Google markers now cost no request, where each cost one. An empty `cat` is known by the objects under it, which can be pages later.

## Checks

- 183,443 ordinary files from `/usr`, a Python environment and Cargo's registry, all of which 0.2.0 accepts: none is newly refused.
- Files from the real writers of Megatron, LitData, LMDB, Avro, ArrayRecord and ORC are read or refused as intended. The other signatures are tested on bytes that we wrote ourselves.
- 11 corpora indexed by 0.2.0 go on by their manifests. The 4 that it read rightly give the same job id when indexed anew.
- A list costs one request, and a token index one, or three if it is over 64 KiB. A start with a current manifest reads none of them.

## What a second look found

| fault | options | chosen |
|---|---|---|
| A list above the corpus held nothing out | All of its say would refuse any part of a dataset for the shards that it lacks | Only what it holds out or excludes counts. Three paths on three levels cost 9 `HEAD`s at each start, side by side, and 12 for named shards. They are in the fingerprint, or a cached manifest would hide a later list. Web servers are not asked: one that failed on unknown paths held a launch for ever |
| Counts were not read | Any difference would refuse a shard that was added to. A card's `num_examples` is often stale, and its writer numbers its shards anyway | Only a tar shard with fewer samples is refused |
| A card's other configurations were refused, though 0.2.0 read disjoint ones rightly | Names cannot tell `sample-10BT` from `extra`. Accepting all doubles FineWeb's samples | The rows tell, for one more pass over such a corpus. The manifest's own hashes were tried first, and missed repeats: they are of rows as each file compressed them. About 256 rows of each such file are looked for in the rest, and over an eighth is a repeat. That share is a guess, and was not tuned |
| `0.tar.idx` was refused, and was a sample under `--train-on val` | Refusing costs each user of Energon or DALI a launch, and only one reading is right | It is left out, with a notice |
| `train.h5` and `shard_3.h5` were one sample | Shapes cannot tell: a scan of 40 slices and a table of 40 images are the same array | Names that say "shard" or "split" are refused |

A list also lost its say if only another configuration was there, or if each shard had an excluded sample. Energon's exclusions were seen only in `.tar` files. And a window could cut across the last of three axes.

The checks had also slowed indexing. These are seconds of user CPU for 60,000 small files, in debug builds run in turns on a busy machine:

| build | three runs |
|---|---|
| 0.2.0 | 2.9, 2.6, 2.3 |
| unpacking a file's start once and not twice: the first guess, which gained nothing that showed | 3.6, 3.6, 3.6 |
| also finding a path's ending once, and not for each of 17 compressions | 1.8, 2.0, 1.8 |

## A third look

| fault | options | chosen |
|---|---|---|
| `shard-8`, `shard-9`, `shard-11` passed | Any hole in any numbers would refuse years, ids and offsets | A count is one that is called a shard, starts at 0, or is the name's only number, under 1,000, with half of its steps of 1. Without that limit, dates in a dozen spellings were refused for their weekends. Dates and sizes such as `4k` are none. The counter is the last number that varies, so `c4-3.utf8.jsonl` has one |
| `best_1_of_10` beside `best_1_of_20` was refused | Comparing rows would let a stale set through whose rows were written anew | Such names are no set if each has a total of its own, and none is padded, numbered 0 or called a shard |
| A list four folders up, or above a web corpus, held nothing out | A web server may answer a missing path with 500, which cannot be waited out | All folders are asked, four requests at a time: with 32, a small server's backlog cost seconds. A path that fails four times, each followed by a shard that is served, is absent |
| Energon's exclusions were refused | Only one reading is right, and a user cannot exclude a sample by any flag | They are applied, and kept in the manifest. An excluded shard is a file with no samples, so it is neither new nor a gap. Rows of JSONL are still refused: we do not know that Energon counts them as we do |
| `--token-bytes` was needed beside a header | Looking it up before the job is named would need the store at every start of every node | The manifest keeps the width, and indexing logs the type. Each file must state it: a flat array beside a Megatron file would be a guess |
| A container under any name was one sample | See below | It is refused where the corpus shows that it is none |

## What cannot be told apart

- **Many containers with plain names.** `0001.npy` of shape (40, 28, 28) is 40 digits or one scan, and `0001.csv` is a table of examples or one recording: the bytes are the same.
  A rule by size, or by the number of rows alone, refuses a right corpus of ten scans or recordings; `test_a_few_recordings_or_documents_are_samples` has such corpora.
  So a container is refused if it is the only sample, or an array beside its labels. We also refused 1,000 records of text or files among up to 16 files, and withdrew that:
  twelve games of 1,500 moves, recordings with a column of words, and clips of 1,200 frames were all right corpora.
  A count now needs a second witness: a card that hands the files to `load_dataset`, a name that only writers of shards give, or columns that only whole examples have. The four largest such files are looked into.
- **The first and last shards of a count with no total.** `shard-8` to `shard-11` may be all that was written.
- **A list above a link.** A corpus is named by its real path, so only the folders above that are asked.
