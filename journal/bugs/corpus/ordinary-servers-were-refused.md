# Ordinary servers were refused

**Found by** a tester of public interfaces, in 0.3.0. Each launch exited with 2, and most blamed the credentials.

| the server | cause | fix |
|---|---|---|
| redirects to a URL signed for GET, or gives a HEAD no length | sizes came only from HEAD | a GET of one byte stands in |
| has an accent in a header, or a date in `UTC` | object_store rejects the reply | the header is mended first |
| is Google, and the object has `Content-Encoding: gzip` | it unpacks that and ignores the range | we ask for the stored bytes |
| answers the manifest's write with 409 | that counted as "another came first" | it does only if the object is there; otherwise the write is repeated |
| answers `If-None-Match` with 501 | there was no second try | a plain write follows, if the object is not there |
| denies a missing manifest to keys that may not list | only 404 meant "not there" | a denial that repeats, also for a made-up name, leads to the conditional write |

**Tests.** `tests/test_store_answers.py`, from `test_a_manifest_is_written_once_on_an_ordinary_store` on.
