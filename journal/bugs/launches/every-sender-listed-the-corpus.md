# Every automatic sender listed the corpus

Found by a tester of the system's limits.

**How it showed.** With 32 machines a web server got 34 requests for each shard, and with 64 senders 67, at every launch.

**Cause.** Each sender's machine worked out the job for itself, and a listing of a pattern is one request for each file.

**Fix.** An automatic sender only answers for its share, and then takes the first sender's manifest. See [shares last, and one machine asks](../../shares-last-and-one-machine-asks.md).

**Tests.** `test_no_automatic_sender_lists_the_corpus` and `test_requests_to_a_web_server_do_not_grow_with_the_senders` in `tests/test_lasting_shares.py`.
