# Denials in the checks of a corpus

**The problem.** A tester [switched five checks off](bugs/corpus/a-denial-switched-a-check-off.md) with one 403 each. But S3 also answers 403 for a missing file, to keys that may not list its folder. Keys for one prefix are ordinary, and get that for every list that we look for above the corpus.

| option | why not |
|---|---|
| Any denial is an error | A job that has begun must go on, and `--exclude` would make it another job |
| Any denial is a doubt, which `--trust-corpus` waives | All users of such keys would give that flag, and lose the checksums too |
| A denial is a doubt unless it is shown to mean "missing" | Chosen |

A file that was listed or seen, and cannot be read, is always a doubt. A look that is denied means "missing" only if a made-up name beside the file is denied too, a file of the corpus is then served, and the denial repeats. One lapse of the keys cannot pass all three.
A manifest that was made in spite of such a doubt does not count as checked.

**A table's log** is the exception, since narrow keys are just how a partition of a table is shared, and its deleted rows would be trained on. For Parquet, a denied look needs `--not-a-table`, which waives nothing else.

**Cost.** Each denied look takes four requests in place of one. New jobs on Parquet under such keys need the flag once for each manifest. Cached manifests are checked again, since 0.5.0 may have passed them on a denial.

**Left.** A list of splits that such keys can neither see nor read is not heeded.
