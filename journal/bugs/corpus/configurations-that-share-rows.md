# A card's default came twice

**Found by** a tester who followed the journal's leads, in 0.3.0. A tester of the connectors found the extra passes.

**How it showed.** All 500 rows of a default were also among another configuration's 5,000, and came twice.
And with any second configuration, three senders read the store four times.

**Cause.** The overlap was judged only as a share of the other file, and only against the default. Each process made a pass of its own for that.

**Fix.** Indexing's one shared pass now logs eight bytes of each staged row's hash before compression. Every file of every configuration is then judged by its rows with
the lowest hashes: about a million in all, and at least 64 a file. So a card with no default is checked too.
The threshold is a hundredth for a file whose own rows all differ, and an eighth for one that repeats itself, as boilerplate does. Neither is tuned.

Our first try let the new field into the files' checksums, which manifests store. An existing test caught it.

**The thresholds were deleted after 0.5.0,** since rows came twice under them. Any row that two configurations share now asks, also a line of boilerplate. All but the largest are compared in memory, so beyond 16 million rows it asks without looking.
To ask about every card with several configurations would have been shorter still, but the guide allows those that share nothing.

**Cost.** The refusal comes after indexing, and not before. Indexing that an earlier release left unfinished starts again.
After a change to such a corpus, its unchanged files are read once more.

**Tests.** `test_configurations_that_share_rows_are_refused` and `test_rows_that_repeat_within_a_configuration_pass_and_the_store_is_read_once` in `tests/test_corpus_checks.py`.
