# Shards of few samples were mirrored on the wrong senders

**Found by** a tester of stores and mirrors.

**How it showed.** With five samples a shard, four machines read the store 1.69 times, and held 54 mirrors of 32 shards.

**Cause.** Senders rebuild indexing's deal from the manifest's tallies, and a manifest had none below eight samples a file.

**Fix.** A manifest keeps its tallies whenever it has a shard that is read in place. The digest stays. Only a corpus of mostly loose files, and over 65,536 of them, still has none, since every node holds them in memory.

**Tests.** `shards_of_few_samples_are_looked_for_where_indexing_has_kept_them`, in `crates/corpus/tests/corpus/sharing.rs`.
