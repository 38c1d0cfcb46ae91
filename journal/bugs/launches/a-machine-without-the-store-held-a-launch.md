# A machine that was cut off from the store held its launch up for ever

Found by a tester of corpora.

**How it showed.** One machine lost the store while it indexed. The others finished, and then waited past `--launch-timeout` with no word.

**Cause.** Indexing has no time limit, and waits out an outage. To one machine a cut looks like an outage.

**Fix.** It tells the head which request it waits for: an object's range or headers, or a page of the listing. The others that read the corpus make that very request once a second, and `--launch-timeout` runs for as long as they are served.
A plain limit would have ended launches in a real outage, which the guide rules out.

**A fix that failed.** At first they asked for an object that is not there, and took the 404 for a store that works. A tester of launches had one shard give 500 to everybody, and the launch ended.

**Cost.** Those requests. A wait for any other kind of request, such as for `--manifest` or a WebDAV listing, counts as an outage. If only one machine reads the corpus, nothing tells a cut from an outage, and it waits and logs why.

**Test.** `test_a_machine_that_cannot_read_the_store_is_waited_for_only_in_an_outage` in tests/test_launch_waits.py.
