# A web server's failure hid a file beside the shards

**Found by** a tester of the check against an unlisted `index.json`.

**How it showed.** After four answers of 503 for `index.json`, a damaged shard passed.

**Cause.** Some servers answer any missing path with a 5xx, so four such answers meant "absent" on every server.

**Fix.** An answer counts towards that only if a made-up name, with the same folder and ending, fails too. Otherwise the file is asked for nine times in 3 s, and then counts as absent, with a warning.

**What failed.** At first such a failure was waited out like an outage. A tester of that fix found that a lasting 500 for one absent file then held up a requeued job for ever. On new machines nothing tells that job from a new one.

**Cost.** Half as many requests again on servers that fail for any missing path, and 3 s for each look at a file that always fails.

**What was left.** If the made-up name fails as well, every answer is that of a server which lacks the file and says so with a 5xx. Those corpora must work (`test_a_list_above_a_corpus_on_a_web_server_holds_its_shards_out`), so indexing must go on after some number of tries, and a failure may outlast any number. A cache that has only the shards answers so while its origin is down. `test_an_index_is_not_hidden_while_made_up_names_fail_too` showed it. It passes now: indexing is refused if the server keeps failing.

**Later.** Such a file became [a refusal that one flag waives](../../doubts-that-one-flag-waives.md), and the made-up name was deleted.

**Test.** `test_a_brief_failure_of_a_web_server_does_not_hide_an_index`, `test_a_longer_failure_for_an_index_is_outlasted` and `test_a_file_that_a_web_server_keeps_failing_for_is_named_and_holds_nothing_up`, in `tests/test_described_shards.py`.
