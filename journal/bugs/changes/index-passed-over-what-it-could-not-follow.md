# `index` passed over takedowns that it could not follow

**Found by** a tester, in 0.5.0 too. The second case came from reading the code.

**How it showed.** A corpus was indexed at a new place, with the takedowns' files, under other keys and `--columns`. `index` said that 0 were down, and jobs trained on the row. It was as silent if a takedown's file could not be read just then.

**Cause.** Without the takedown's own manifest, a row that is read otherwise looks like one that was cut out. And `index` ignored a failure to read takedowns, from the time when it wrote only notes for them.

**Fix.** On a corpus of rows, `index` exits with 2 in both cases, and writes no manifest. It asks for the manifest only if some marked bytes are not found. A placeholder `{}` says that it is lost.

**Cost.** Whoever has cut rows out, and deleted the manifest that was set aside, is asked once for each such manifest.

**Tests.** `test_indexing_at_a_new_place_asks_for_the_manifest_that_shows_a_row` and the next in `tests/test_same_sample.py`.
