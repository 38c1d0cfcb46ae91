# A bare iterator failed in a split model

Found by a tester of [the fix for generators](a-replicas-generators-drifted-apart.md). No release has it.

**How it showed.** A DataLoader's subclass whose iterator has only `__next__` raised `TypeError` on the reader.

**Cause.** The reader made its iterator early, to draw its seed, and then called `iter` on that.

**Fix.** It calls only `next`.

**Test.** `test_a_split_models_loader_may_have_an_iterator_with_only_next`.
