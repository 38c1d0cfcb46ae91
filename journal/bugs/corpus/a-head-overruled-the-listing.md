# One odd answer to a HEAD left a shard out

**Found by** a tester of stores. A job trained on 70 of 80 rows and exited with 0, if a proxy once answered a listed file's HEAD with 404, or with a length of 0.

**Cause.** Where a listing has no ETags, each file gets a HEAD, and that overruled the listing. A 404 counted as a folder's marker, and an empty file is never read.

**Fix.** A file that was listed with bytes and is then not found is an error, as a folder already was. A web server's length of 0 is checked by a GET of the first byte.

The same tester found two faults in new checks. A site's page for any missing path counted as a damaged Energon list; an unreadable list now counts only if a made-up name beside it is absent.
And `--exclude '*.json'` hid img2dataset's counts, which the listing now lets through. Asking for them by name cost a request for every shard of any corpus.

**Tests.** `test_a_length_of_0_in_answer_to_a_head_is_checked` and the two after it, and `test_a_shard_is_held_to_the_count_that_img2dataset_has_written`.

**Cost.** One more request for each empty file on a web server.
