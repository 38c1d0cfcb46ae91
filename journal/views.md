# Views

## The problem

A user who filtered images by a score had only `corpus drop`. Drops leave holes, so global batches of 96 had 16 samples, and the change had to be repeated for each job.
The last feature that let a corpus change under a job bred about a hundred bugs. So the aim was a filter that no master, worker, planner or ballot knows about.

## The choice

A view is one file: the corpus's whole manifest, byte for byte, and a table from the view's ids to the manifest's. It opens as a `Manifest` with its own digest, sizes and sources.
So a job on a view is an ordinary job on a smaller corpus, and "another view is another job" follows from the digest with no further check.
Whatever touches files (checks, staging, mirrors, shares, erasure) calls `whole()`. A sender reads through `ViewCorpus`, which only translates ids.

| option | why it lost |
|---|---|
| A manifest of only the chosen entries | Per-file tallies would fail, left-out files would look new, and staging would delete other jobs' copies. Rejected from reading the code, and not built |
| Only the ids, with the manifest read from beside them | 5 bytes a sample in place of about 85. But every place that copies, links, caches or fetches a job's manifest would need two files, and indexing a grown corpus would orphan its views. Not built |
| Translating ids inside `Manifest::entry`, so that readers need no wrapper | It works for one source. A list's sources may cut across a mixture's, and then the mixture's numbering by parts is wrong. It also fails open: code that forgets about views would check files against a part of their samples. With `Origin::View` such code gets "another corpus". Not built |
| A new `Origin` under the manifest's magic bytes | 0.4.0 would take the file for a damaged manifest, index the corpus over it, and train on everything. With other magic bytes it says "not a manifest", and stops |

`--view` lies among the flags that select samples, and so reaches every command and node that has `--corpus`. The change files stay beside the manifest, where later takedowns can bind all of its views.

## Where the whole corpus could have slipped in

Nodes heal a missing or damaged manifest by indexing the corpus. For a view that is the one wrong answer, so each such place refuses or waits:

- A master that founds a job opens the view, and never indexes.
- A sender renews the job's damaged copy from the user's view, after reading all of that, and otherwise waits.
- Indexing refuses to check or replace a view.
- The reverse also needed a rule. `run` and `up` resume a stored job from the manifest in its folder or in the cache, so a line *without* `--view` would have gone on with the last launch's view. `hold_to` now refuses that.
- `run --replace` compared only the typed `--manifest`, so a mistyped view at a URL could have stopped the running launch. It now compares the view's place.

These were found by reading every use of `Manifest::open`. The guide's test found one more fault: a view could not be written at a bare relative path, since the sync of its folder opened "".

## Making one

The lists' keys and the manifest's go through one external sort, by a 128-bit hash, with the sorter that indexing uses. The outcome takes one byte of memory for each sample of the corpus.
A hash table of the listed keys would be simpler, but at 17 bytes a key and a table's slack, two lists of 100 million keys would not fit in 4 GB.
The sort keeps only line numbers. A message that names a key reads the list again, so from a pipe it gives only the line.

`benchmarks/views.py` gave these in three runs, on three cores of a busy shared machine, with its files in memory. Each time is that of the whole `index` command.

| | 1 million keys | 10 million keys |
|---|---|---|
| a view of every key, from Parquet | 1.0, 1.3, 1.2 s; 2.1, 2.5, 2.4 CPU s | 12.4, 13.0, 12.0 s; 27.8, 26.2, 26.4 CPU s |
| a view of one key in 100, from text | 0.7, 0.9, 0.8 s; 1.5, 1.7, 1.5 CPU s | 7.4, 8.6, 9.0 s; 17.1, 17.1, 17.3 CPU s |
| peak memory | 0.17 GB at most, which is the benchmark's own at the fork | 0.22 GB |
| `open(view=)` to the first sample | 16 to 34 ms | 16 to 30 ms |
| a lookup by key | 0.21 to 0.50 ms | 0.27 to 0.58 ms |

So ten times the keys took about eleven times the CPU. The step beyond ten is probably the sort, which stays in memory up to 4 million items. 100 million keys were not run here; from the byte a sample they should take about 0.35 GB.

A profile is flat. Decoding the manifest's entries comes first, and the sort is about a fifth. The manifest is decoded three times: `index` checks it for damage, the join hashes its keys, and the size profile needs the chosen entries.
The first of those passes collected whole entries only to drop them. Without that, `index` on an unchanged corpus of 5 million samples went from 1.47, 1.43 and 1.45 s to 0.84, 0.82 and 0.83 s (alternated, on a shared machine).
Carrying sizes through the sort would spare the third pass, at 16 bytes of memory a sample. It was not tried.

## Reading one

Each read costs a sender one more `pread` of 328 bytes. With samples of 1 kB under `uncoded`, where that shows most, a sender took 4.7, 4.8 and 4.3 CPU s against 4.0, 4.6 and 4.2 without a view (alternated, on a shared machine).
Holding the table in memory would remove that, for 500 MB at 100 million samples. It was left on the disk.

A first epoch in file order scans the whole manifest, and needs each sample's id in the view. The first version walked the view's table beside that scan, as if it rose throughout. It rises only within a source, so with sources that alternate in the files it found only the first source. The sources' tables are now merged.

`reshuffle.open` finds a key in the whole manifest as before, and then searches the view's table for that id. So all views of a manifest share its key index.

## Lists

One reader serves `--select`, `--block` and `corpus drop --keys`. Parquet is read without Arrow's embedded schema, so large strings, string views and dictionaries all arrive as plain strings, with no code for each.
Files from pandas 3.1, Polars 2.2 and DuckDB 2.0, in six compressions each for the last two, gave the same view as text. Brotli had to be added to the build for that. Corpora in Brotli are still refused.
Of 41 variants of two text lists, made by a script, none was silently misread. Sources in quotes, or with spaces around them, were refused at first and are now read. Spaces around a *key* stay part of it, since a file's name may have them; the error shows the key in quotes.
A header line is not guessed at: it is an unknown key.
