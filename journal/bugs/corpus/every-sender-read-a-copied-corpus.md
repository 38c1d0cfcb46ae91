# Every sender read all of a copied corpus

**Found by** a tester of stores and mirrors.

**How it showed.** A folder was indexed and then uploaded. Six machines read the store 7.3 times with that manifest, and 6.0 times to resume under new ETags. Checksum lists cost each machine a pass too.

**Cause.** `read_and_compare` and the check of checksums read every file on the machine that asked, and kept nothing.

**Fix.** Both go through `Gathering`, as indexing does. A task has a `Purpose`, and the file's holder keeps its copy under the name that the manifest gives it. A holder computes checksums from the bytes that it indexes, and keeps the samples for the request that follows. Both launches now take 1.00 passes.

Indexing from the mirror that the checksums had left would have been simpler. But a disk's damage or another job's erasure would then have entered the manifest.

A lone sender still takes a pass for each. So does the check of MDS shards against their index, on the machine that asks.

**Tests.** `a_copied_corpus_is_compared_in_one_pass_whose_bytes_the_holders_keep` and the two after it, in `crates/corpus/tests/corpus/sharing.rs`.
