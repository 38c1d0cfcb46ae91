# A touched file stopped a former manifest

**Found by** a tester's random histories. **It is open** for a takedown with no `--corpus`.

**How it showed.** A shard was touched and indexed under other `--columns`, and a row of it was taken down. `show` then refused the former manifest, as its jobs would, until the takedown was repeated there.

**Cause.** A file with new times may have been rewritten at the same size, and [only reading tells](../../one-test-for-the-same-sample.md).

**Fix, in part.** Given `--corpus`, the takedown reads the file and settles it. It does not demand that flag here, since no job trains on the row meanwhile, and the refusal has a way on that needs no corpus.

**Tests.** `test_a_takedown_that_may_read_a_touched_file_stops_nothing_on_a_former_manifest`, and the expected failure after it.
