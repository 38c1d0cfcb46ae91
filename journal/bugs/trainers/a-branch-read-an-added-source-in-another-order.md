# A branch read an added source in another order

**Found by** a tester of views, mixes and takedowns, in 0.5.0.

**How it showed.** Under `--mix`, a branch that lacked a source which was never read loaded its checkpoint. 12 of another source's 48 samples then came twice, and 12 never. A branch whose source had grown loaded too, and repeated samples.

**Cause.** A source's order is keyed by all that was added before it. Between epochs, a state asked only for as many samples under each name.

**Fix.** A branch [takes over the source's slot](../../a-source-keeps-its-slot.md), and a state is held to the samples and slot of each source that it has begun.

**Tests.** The first three in `tests/test_branches.py`.
