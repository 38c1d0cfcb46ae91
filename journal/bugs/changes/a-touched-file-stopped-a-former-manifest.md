# A touched file stopped a former manifest

**Found by** a tester's random histories. **It is open** for a takedown with no `--corpus`.

**How it showed.** A shard was touched and indexed under other `--columns`, and a row of it was taken down. `show` then refused the former manifest, as its jobs would, until the takedown was repeated there.

**Cause.** A file with new times may have been rewritten at the same size, and [only reading tells](../../one-test-for-the-same-sample.md).

**Fix, in part.** Given `--corpus`, the takedown reads the file and settles it. It does not demand that flag here, since no job trains on the row meanwhile, and the refusal has a way on that needs no corpus.

**A later touch** does the same, if the columns have changed back. `index` then replaces the takedown's own manifest by one with the same digest and newer times. No fix was tried; the takedown could bind by id the rows that only a file's time ties to it. `test_a_touch_after_a_takedown_stops_nothing_on_a_former_manifest` is expected to fail.

**Tests.** `test_a_takedown_that_may_read_a_touched_file_stops_nothing_on_a_former_manifest`, and the expected failure after it.
