# A reply that broke off went on with lapsed keys

**Found by:** a tester of stores. Indexing exited with `ExpiredToken`, though the credentials file had new keys.

**Cause.** `object_store` asks for the rest of a broken body by itself, below the `Retrier`, which alone renews a login.

**Fix.** After such a denial the rest is asked for through the `Retrier`. The bytes so far are kept if both replies have the same strong ETag.

**Test.** `test_a_reply_that_breaks_off_goes_on_with_renewed_keys`.
