# A page that was no listing ended the corpus

**Found by** a tester of public interfaces, in 0.3.0. A tester of the guards found the quoted reply.

**How it showed.** The second of three pages came with status 200 and an `<Error>` or a gateway's HTML. The job trained on 1,000 of 2,500 objects,
and `--manifest` pinned that. A page of plain text was quoted in an error, with any token that it echoed.

**Cause.** object_store reads any XML as an empty last page, and its parser quotes what it cannot read.

**Fix.** Every listing's answer, of S3, Google, Azure or WebDAV, must have its kind's root, reach that root's end, and hold no `<Error>`.
Anything else counts as a broken connection, so it is asked for again. A parser's error is never passed on.
Two neighbours were closed too: a WebDAV folder that answers 404 just after it was listed counted as empty, and a token that repeats would have been followed for ever.

**Tests.** `test_a_page_that_is_no_listing_is_asked_for_again` and `test_an_error_does_not_quote_a_page` in `tests/test_store_answers.py`.
