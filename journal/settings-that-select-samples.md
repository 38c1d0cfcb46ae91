# Settings that select samples

**The problem.** `--exclude` was a flag of `reshuffle index` alone, and the manifest in the user's cache remembered it. So one
command line gave 10 samples on a machine where somebody had indexed with `--exclude /train`, and 50 on a new one. The usual form of
this is a validation folder that leaks into training after a move, with no error. Also, 20,000 Parquet rows became "64 samples", one a file.

**The choice.** `--format` and `--exclude` come only from the caller. Three things follow from them:

- The manifest's place in the cache, so that jobs with different settings share a cache without overwriting each other.
- The manifest's summary, so that a `--manifest` made under other settings is refused by name.
- The corpus's digest, and so the job's id. The master, the job record in either ledger, senders, workers' folders and checkpoints already
  compare that, so each refuses other settings with no new message. The default settings add nothing to the digest, and no scheme reads it, so no slice changed.

**Options left aside.**

- *Senders take the settings from the master.* A sender needs its manifest before it can say hello, and a flag that it ignored would mislead.
- *Compare only the samples.* Then `--exclude absent` would be the same job as none. That is harmless today, but two nodes with different settings would
  part ways as soon as a matching file appeared, long after the mistake was made.

**The cost.** A new exclusion hashes the corpus again, unless `reshuffle index --manifest` is pointed at a copy of the old manifest.
A sender with other settings and no manifest learns of its mistake only after indexing.
