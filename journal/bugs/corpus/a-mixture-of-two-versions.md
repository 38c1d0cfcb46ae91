# A file that was replaced while it was indexed gave a mixture

Found by [a search of new ground](../../searching-new-ground.md).

**How it showed.** A JSONL file of 40 MB was replaced, by a rename, with one of the same size while `reshuffle run` indexed it. The trainer got 732 rows of the old file,
7,267 of the new, and one that was half of each, all verified. A web server that gives neither an ETag nor a date did the same.

**Cause.** A file is read in pieces, each of which opens it anew and compares only its size. The hashes, and the staged copy, were made of whatever came. Reads of objects were already pinned to their ETag.

**Fix.** After each read, the source says whether the file that it had open is the version that was listed. One look at the end would miss a link that was turned away and back. If it is not, or the source cannot tell, the file is read again, and refused unless both passes
give the same samples. To refuse on the times alone would refuse a `chmod`, a new hard link, and file systems that make their times up.
Such a file is noted with no version, so the next start hashes it again, even if a link has been turned back to the file that was listed.

**Cost.** An `fstat` for each local read, and a second pass over those that were touched, or lie on a server that gives no version.

**Tests.** `a_file_that_is_replaced_while_it_is_indexed_gives_no_mixture_of_the_two`, `a_file_that_is_only_copied_while_it_is_indexed_is_taken`, `a_link_that_is_turned_away_and_back_while_its_file_is_read_gives_no_mixture` and `a_link_that_led_elsewhere_only_while_it_was_indexed_is_noticed` in folders.rs; `test_a_web_file_with_no_version_that_changes_while_it_is_indexed_is_refused` in test_stores.py.
