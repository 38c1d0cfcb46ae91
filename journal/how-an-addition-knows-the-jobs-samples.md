# How an addition knows the job's own samples

**The problem.** `corpus add` must take no sample twice, bring no dropped one back, and leave no new one out. But equal bytes may be a copy or chance, as with label files. [Four testers in a row](bugs/changes/three-more-ways-to-mistake-a-copy.md) broke the code that told these apart by names, folders and counts.
At the end it still left out equal labels, and took a renamed loose file, rows that were rewritten into other shards, and a shard that had grown and been gzipped, dropped rows included.

**The rule.** Two things prove that a file is the job's, and it is left out:

- its place, also through a link;
- a copy of a whole source: every file with the same path and hash, dropped ones too. That is what makes a copy the same corpus at a launch. A whole folder counts too, if the added place ends in that folder's path. An addition counts only with the earlier sources of its place. Dropped files may be absent only where an earlier addition has found that source.

Any other file that shares one sample's bytes with the job refuses the addition, until the user has said what it is.

| the file has | `--as-copy` | `--as-new` |
|---|---|---|
| only bytes that the job has | leaves it out | takes it |
| some such bytes | settles nothing | takes it |
| dropped bytes, and nothing new | leaves it out | takes it, but only by its own path |
| dropped bytes and new ones | settles nothing | likewise |

Bytes count as dropped only if the job trains on them under no other key, so one dropped label does not taint its class. No later addition inherits either flag. They are kept with the addition, so that its manifest can be made again.

**Two kinds passed with a warning, up to 0.5.0.** The first version had no exception. But nearly every shard of text has a row that is equal by chance, and labels repeat, so it refused most right additions, and would have taught users `--as-new '*'`. If they have no dropped bytes, these are taken:

- a file with a new sample, unless it has all samples of one of the job's shards, or the name of one with which it shares any;
- a file of one sample whose bytes the job has under two keys or more, unless just one of those has its name, as in a copied folder of labels.

Both are guesses, but can neither lose a sample nor bring dropped bytes back. They do let a few old rows among new ones come twice, and a renamed copy of a label. So they were deleted again, at the price above: most additions of text now need `--as-new`. The refusal names the file with the largest share of equal samples first, so that chance does not hide a copy (`test_a_copy_that_looks_like_chance_does_not_come_twice`).

A tester of those exceptions showed that they let in held-out rows, and a grown shard of one row. Both now ask (`test_a_new_row_does_not_excuse_what_is_no_chance`).

A corpus that was shuffled together with new rows and written anew passed too, all of it. It now asks if the files between them have a whole shard of the job's, or if over a hundredth of a file's rows, and eight in all, are ones that the job has just once: the same line as for a card's configurations (`test_old_rows_that_were_shuffled_among_new_ones_are_asked_about`). Below it, a copied row and a row that is equal by chance are the same bytes in the same files.

**Options that lost.**

| option | why not |
|---|---|
| Leave out whatever is equal. | It loses new labels. |
| Let `--train-on` settle it. | Other errors advise that flag, and it is inherited. Each of those brought dropped samples back. |
| Same path and hash, file by file. | Two datasets have the same `episode0/task.txt`. |
| A copy of all files that a source still needs. | After a drop, those may be two labels. |
| A share of equal rows below which a shard passes. | A shard that has grown can be under any share. |

**Comparing rows.** A compressed row's stored form begins with a hash of its key, so the manifest's hash of it says nothing about the same row elsewhere. Hashing each offered row under each key of its size is quadratic. Reading the job's files again costs a pass over the corpus for each addition.
So a manifest now keeps 8 bytes of the hash before compression. They are sealed by themselves in what was a slot's padding, so the digest and the format's version stay. The offered samples are sorted in memory, 16 million or 400 MB at a time, and the job's manifests are read past them.
With a manifest of 0.3.0 or earlier, the job's files of compressed rows are read again. If one is gone, a row with the same number and both the same sizes counts as equal, which errs towards asking.

**What it does not see.** Other bytes are other samples: an image that was encoded anew or packed into a tar, a tar entry with another header, or JSON with other spacing. The exception is a shard that gives other rows only by its folder or the flags: it is also read as those of the job's are that have its size, lie in its partition, or lie in none and have dropped rows. One that lies in none is read as all that have dropped or held-out rows.

**What a tester of the rule found.**

| how it showed | fix |
|---|---|
| A grown shard brought dropped rows back, if it was added by its partition's folder or without the job's `--columns`. | Not only a shard of the same size is read as the job's are. That costs such an addition a second read. |
| One label that was added from a subfolder counted as a whole source. | It counts only with the sources around it, and a file's own path in `--as-new` overrules any copy. |
| After a drop, a subfolder passed for a copy of its source, so its manifest could not be made again. | A source around the place is not known to have been there. |
| With a manifest of 0.3.0, `--as-copy` left out new rows that had the sizes of deleted ones. | Sizes raise the question, and settle nothing. |

**Tests.** `tests/test_added_copies.py`. It replaces thirteen tests of the old guesses. Where those expected a copy to be left out, or a label that the job has once to be taken, with no flag, these expect the refusal, and then the same samples with the flag.

**Cost.** An addition needs `--as-new` for a label that the job has just once, or for a chance row in a shard that is named like the job's. 0.3.0 took those. A manifest has 16 more bytes for each compressed sample. `add` reads all of the job's manifests.
