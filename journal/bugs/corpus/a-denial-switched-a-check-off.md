# A denial switched a check of the corpus off

**Found by** a tester of stores, in 0.5.0. An unreadable README and a table's hidden log were known issues.

**How it showed.** One 403 let a shard with a wrong checksum, a short shard, a copy, other tokens or a held-out shard pass. The manifest was then kept as checked.

**Cause.** Every error but an outage meant that a file said nothing, or did not exist.

**Fix.** [A denial is a doubt](../../denials-in-checks.md), unless it is shown to mean "missing".

**Tests.** `tests/test_denied_checks.py`.
