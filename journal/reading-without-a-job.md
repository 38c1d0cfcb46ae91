# Reading without a job

A new user could not print a sample, say what was in a step, or try a loop in a notebook without launching a job. Three things now do that:
`reshuffle.open`, `reshuffle show` and `Dataset(corpus=...)`. The rule for all three was that looking must not disturb a job on the same data.

## Finding a key

Manifests stay as they are. Their entries are in the order of the ids, and the only lookup by key was a scan.

| option | cost of a first lookup | verdict |
|---|---|---|
| scan | the whole manifest, every time | grows with the corpus |
| a table of keys, made at `open` | one scan and a sort; some seconds for 3 million keys here | the first sample waits for it |
| read the key's file for the sample's size, then bisect | the whole shard | not built: a shard may be gigabytes, and a changed file would look like an absent key |
| search the manifest's own order | different sizes × log of the samples | chosen, with the table as a later step |

Each split is sorted by size and then by a hash of the key, so there is one place to look for each size. The first version split ranges until both ends had one size,
and bisected each. It bisected every piece of a run, and read 424 kB of a 17 MB manifest with about 45 sizes. Carrying the hash in the bounds prunes those pieces with no read, and the test now holds it under 344 kB.
For plain files, whose sizes nearly all differ, the file's own size is tried first.

A search takes milliseconds, which is too slow for a loader. Once searches have read 65,536 entries, a thread writes a sorted table of hashes into the cache, and lookups go on searching until it is there.
Its pages are sealed, since a damaged page would otherwise mean a wrong `KeyError`.

## Reading the bytes

The senders' `FileCorpus` was the obvious reader, and the wrong one: it takes the staging lock, restores missing copies and deletes damaged ones. `open` only reads a staged copy, and on any mismatch
unpacks the source file into a nameless temporary file, as far as the sample. Fetching a manifest from a URL also took a lock that launches need, so `open` has its own copy.

A tester found that keys in the order of size made `items()` download 400 files 3,100 times. Keeping every file unpacked would take the corpus's size in `$TMPDIR`, and giving only `items()` another order would break
`zip(data.keys(), data.values())`. So where a staged copy is missing, keys go by file. That takes a scan and a sort of the manifest, which the first key does not wait for.
On a million unstaged rows in 100 files, in three runs of the development build, the first item came after 31 to 53 ms, the second after 1.3 to 1.4 s, and the last after 17 to 18 s. The 400 files now take 400 downloads.

Without a manifest, a file that changed after `open` gave its old rows. Reading it anew would mix versions within one loop, and its listing and index files may be stale too, so it raises. Each request checks each file
that it used, after reading. `items()` asks for samples in batches, so that a store is not asked once for each row.

A token window's offset is computed. A Parquet file is begun at the wanted row's group and goes on from there, so a loop still reads the footer once, where one reader for each group would have read it for each.

## Figures

The development build (optimized, with debug assertions), on 3 cores of a machine with a load average of 120 to 270, with files in the page cache. Rows are JSONL of 30,000 a file, with log-normal sizes.
Times are in ms, through Python. The first sample includes `open`, and is the range of three runs; the others are single runs.

| corpus | first sample: manifest, staged | not staged | no manifest | first 2,000 random lookups, staged | `get_many` of 2,000 after that | all keys |
|---|---|---|---|---|---|---|
| 30,000 rows | 19–25 | 32–44 | 44 | 446 | 43 | 51 |
| 300,000 rows | 20–37 | 33–41 | 35–36 | 816 | 55 | 496 |
| 3 million rows | 24–38 | 31–41 | 37–45 | 4,229 | 71 | 5,212 |
| 60,000 in tar shards | 13–20 | | 34–39 | 464 | 93 | 105 |
| 50,000 files | 16–21 | | 360–410 | 301 | 76 | 87 |

The first 2,000 lookups include the time until the table exists, which does grow with the corpus, once for each manifest and machine. Without a manifest, plain files pay for their listing.

The worst gap was `get_many` with a manifest: 238 ms at 3 million rows, against 14 ms without one. Bisecting the table read 17 pages for each key. Hashes are even, so interpolating takes about three: 71 ms.
Sending a page of keys as one field, and not one field each, took the list of all keys from 8,145 to 5,212 ms, and without a manifest from 5,400 to 2,178.

`show` printed one step of 1,024 samples in 13 to 21 ms at every size, and a whole epoch of 3 million in 13 s. These corpora have one source; a mixture's order costs time for every step of the epoch, and was not timed.
`Dataset(corpus=...)` gave its first sample after 0.6 s on 30,000 rows, 3.4 s on 300,000, and 1.8 s on 60,000 samples in tar shards.

A tester waited 17 s on 3 million rows, and we looked for one slow step. There is none. On 3 million rows of 70 bytes, an optimized build spent 11 s of CPU on indexing, 15 to 19 s in the sender and 17 to 19 s in the worker (two runs of `reshuffle bench` with one worker, on a busy machine).
No function had over 4.3% of the profile. The private job is a whole job, at about 15 µs of CPU a row, so nothing was changed. `reshuffle.open` is the way to look at a large corpus.

## Which scheme `show` means

The order depends on the scheme, whose default follows the transport, and `run` and `up` have different default transports. So the same flags are two jobs. `show` takes `run`'s default,
unless the notes and change files beside the manifest show that the job has the other scheme. If both have run it refuses.

The first version had two more rules, and a tester got wrong batches from each. It took `--transport` to choose between unnamed jobs, though a job keeps its scheme under any transport.
And it took change files as proof that the flags were right, though all orders of a job share them. Now a job counts only by a note or change file of its own order. If the files know only other jobs, `show` refuses:
a warning beside the wrong batches is easily lost in a pipe. The price is that a job which has yet to start needs a copy of a manifest that others use. A note's name is a hash, so before any change the message cannot say which flag differs.

`show` also borrowed two of the jobs' locks, by fetching an addition's manifest and by noting files that it had checked. Both now use its own cache, and it never indexes an added source.

## The private job

The design had it start `reshuffle run`. But `run` reads the variables of torchrun, Slurm and cloud platforms, and meets other machines on a fixed port, all of which a private job would have to defeat.
`up` reads none of them and takes free ports, so the job is `up` with `run`'s transport. A signal on the parent's death would stop the nodes and leave the folder.
So a shell in a session of its own waits for a pipe from the program to close, then stops the job and deletes the folder. If that shell is killed too, by SIGKILL, the folder stays.

The shell first sent one SIGTERM. A tester killed programs in their first milliseconds, and the signal reached a subshell that still had the shell's trap: the job ran for ever. Later in the start, `up` printed that it was interrupted.
The job has nothing to save, so it now gets SIGKILL, which ends both faults. The shell also makes the folder, since a kill between making it and starting the shell left it behind.
