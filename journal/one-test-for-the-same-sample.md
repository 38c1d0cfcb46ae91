# One test for the same sample

**The problem.** A [takedown](takedowns.md) knew a sample by one hash, and added sources had a search of their own that ignored keys. Testers broke both with no file edited.
A new Parquet shard changes the types, and so the bytes, of old rows. And a manifest of 0.3.0 has only the hash of a compressed row, which depends on its key.

**The rule** is in `crates/corpus/src/manifest/sameness.rs`, and holds for first manifests, views and added sources. It reads what it needs from the takedown's own manifest, so no file changes its format.

| a sample has | then |
|---|---|
| either hash of one that was taken down | it is down |
| the same row of an unchanged file, which was read with other types, columns or partitions | it is down |
| the same key, or the same row of a file with that name and size whose times are new | the job stops, and names the manifest on which to repeat the takedown |
| one of the last two, but bytes that the takedown's manifest has too | it is that other sample |

**"Unchanged" without a hash of the file.** Manifests have none, only sizes and times or ETags. Times alone were not enough: shards that are written in one tick of the clock share them, and so do hard links in two partitions.
So one path must also end in the other, and the two readings must differ. Under one reading an unchanged file gives equal bytes, which the first row has settled.

**An unclear added sample.**

| option | why not |
|---|---|
| Drop it unasked | It may be another sample, and a drop cannot be undone |
| Stop until `corpus drop` names it | A launch that is refused has no master to ask |
| Stop until it is taken down from `MANIFEST.added-ID` | Chosen. That command used to exit with 0 and bind no job. It now writes beside the job's manifest |

## A new name and a new reading

If both a file's name and its reading have changed, neither bytes nor times tie its rows to the old ones. That [lost takedowns](bugs/changes/a-takedown-that-followed-new-columns-was-lost-at-a-rename.md).

**The rule** is in `rereading.rs`, and `index`, `corpus add` and `takedown` apply it. A new or touched file is a former one that is no longer there unchanged if it has its size and, read with the former one's path, columns and types, gives every one of its rows. A file that gave those rows all along is a twin, and not that one. `index` then repeats the takedown on the new manifest. A row whose new bytes are common gets a blank mark, which binds only its id there, and each later `index` proves it again from the first takedown.

We first tried another rule in 40fccc55a, and undid it. If a file with a taken-down row has gone, and one of its size has come that is read in another way, that row is unclear. `index` reads the new file with the old one's path, columns and types, and compares the row's hash.

| option | outcome |
|---|---|
| Mark each row's new bytes | Built first, and kept, since it also finds copies in new shards. It cannot mark common bytes, and needs an `index` between the two changes |
| A takedown that binds a row and no bytes | Chosen, for common bytes. It is written before the manifest is replaced |
| Follow files from each manifest to the next | Not built. It needs every manifest in between, and under narrow columns different files look equal |
| A hash of each file in the manifest | Not built. Stored manifests have none, and `--columns` reads only a part of a file |
| Unclear, until `index` has read the file | Built, and undone. See below |
| Keep what `index` found in the notes `found-*` | Not built. A lost note would then cost a takedown, and not just time |

**Our wrong guess** was that equal sizes are rare, and that readings seldom differ. Rows of a fixed length give all files one size, and each partition's value makes another reading. So a rolling window of days [stopped jobs](bugs/changes/a-new-partitions-takedown-stopped-a-job.md), since a job on a former manifest cannot have its files read. One equal row [passed for a whole file](bugs/changes/index-took-down-a-new-partitions-row.md). And 60 new files were read 61 times, in 16.7 s against 0.5 s.

Today's rule compares all rows, so one equal row proves nothing. It stops at the first row that differs. And it leaves no row unclear, so it stops no job.

A job on a former manifest missed a takedown that was made on a later one, until [`takedown` read such files too](every-manifest-follows-a-takedown.md).

## Rows that are down by their bytes

Bytes follow a row to another file, and a file follows it to other bytes. [One step after the other lost it](bugs/changes/a-row-that-was-down-by-its-bytes-returned.md), since the second step started from the takedown's own manifest.

**The rule.** Each step starts from all that the step before has found.

- `index` makes the new manifest as a draft. It follows into that every row that is down in the one to be replaced, writes the repeats, and only then replaces it. So no launch sees a manifest whose rows have yet to be found.
- A row with the bytes of one that was found by its file is a copy, if the manifest has all of the takedown's columns.
- Under fewer columns, equal bytes prove nothing for other manifests. `index` reads the row's file with the columns of a takedown that a user made, and never with a repeat's.

| option | outcome |
|---|---|
| Before a manifest is replaced, repeat on it the takedowns of rows that have moved | Built in 72a5af077, and undone. [It bred two bugs](bugs/changes/ties-to-files-bred-two-bugs.md) |
| Follow rows from every manifest that was set aside | Not built. Each `index` would open all of them |
| Follow rows after the manifest is replaced | An `index` that is killed then leaves a manifest that lacks them, and no longer knows the former one |
| Take down every row with the same new bytes | Under `--columns year` that is much of the corpus |

A tester's random histories have nine steps each: take down on any manifest, rename, copy, cut, touch, grow, or change the columns. Of 100, 13 lost a row and 10 were refused by `index` before. Now none loses a row, and 6 are refused.

**Cost,** not timed. While a taken-down row's bytes are common, each `index` reads the files that have them and are newer than the takedown. With shards of one size in partitions, it also opens each newer shard once for each deleted one that had a takedown.

**Left.** A copy is read without the types that other files had settled for its original. And while a manifest has fewer columns, a later row with the same bytes in those is down there.

## Manifests of 0.3.0

We had expected "either hash" to settle these. It does only under the same key: a rename changes both the stored hash and the file's times.

| option | why not |
|---|---|
| Match rows by their two sizes | Rows of one length are common, and copies in other files have other numbers |
| At each later `index`, read every row of those sizes | Up to a pass over all new files, each time, and a master could not do it for added sources |
| Refuse until `index` has read the old files again | A pass over the corpus for one key, and no way on once a file is gone |
| `takedown` reads just the listed rows | Chosen |

It takes them from the user's staged copies, or else asks for `--corpus`. With the bytes it also finds copies in old shards without reading those: only the first four stored bytes depend on the key.
A row that cannot be read any more keeps its stored hash, as in the takedowns that 0.5.0 made. A row with its number and sizes, in a file of the same size, then stops the job.

For those, `index` now learns the row's bytes if the corpus has it under the same key, and repeats the takedown with them. That reads only the rows that are down.

**Left.** If the row is gone, only reading every row of its two sizes would tell. That was not built: after a large takedown it is most rows of every new shard, at each `index`. So with only a stored hash, a copy in a file of another size is missed. So is a renamed row whose file has also changed its size, in a job on the old manifest.

**Cost,** not timed. A search makes one pass for each manifest that has takedowns, where it made one in all, and for rows it opens each of those manifests. The notes `found-*` spare launches that, but those of 0.5.0 no longer count, so run `index` once. Added sources have no notes.
Stored jobs get the holes that they had missed.
