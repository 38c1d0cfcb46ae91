# A cache that gave no age hid a takedown

**Found by** a reader of [the fix for caches](a-cache-hid-a-takedown.md).

**How it showed.** Behind a mock of a cache that keeps 404s, ignores `no-cache` and sends no `Age`, `open` gave a sample that was taken down.

**Cause.** An answer with no age was taken for the server's own.

**Fix.** A web server's 404 is always asked again with a unique query. That is two more requests for each look. The first answer stands if the server refuses queries.

**Left.** A cache that also ignores queries cannot be told from the server. `test_a_cache_that_heeds_nothing_and_gives_no_age_hides_no_takedown` is expected to fail.

**Test.** `test_a_cache_hides_no_takedown` in `tests/test_side_files.py`.
