# A tar shard with ACLs was called damaged

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** A shard from `tar --acls` or `--xattrs` was refused as damaged.

**Cause.** The `tar` crate splits pax records at newlines, and such values hold some.

**Fix.** Records are split by their lengths.

**Test.** `test_a_pax_value_may_hold_newlines` in `tests/test_bad_files.py`.
