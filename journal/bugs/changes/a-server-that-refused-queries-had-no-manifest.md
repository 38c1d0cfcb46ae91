# A web server that answered queries with 405 had no manifest

**Found by** a tester. [The fix for caches with no age](a-cache-with-no-age-hid-a-takedown.md) bred it, and no release had it.

**How it showed.** A launch exited with 2: `m.change-1 cannot be read: 405`.

**Cause.** A 404 is asked again with a query. Only 400, 401 and 403 counted as refusing that.

**Fix.** So do 405 and 501. Any other failure may be an outage, and still leaves the question open.

**Test.** `test_a_web_server_need_take_no_queries` in `tests/test_side_files.py`.
