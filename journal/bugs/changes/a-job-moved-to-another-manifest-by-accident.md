# A job moved to another manifest by accident

Testers and a reviewer found it. A restored ledger or an old script moved a job back to its former manifest, an old copy stood in for an unmounted share, and a job without readers never recorded a move. Each then missed takedowns, and one lost a drop.

A move was inferred from files that a copy has too, and a logbook could overrule the record. Now [it is declared](../../the-place-is-in-the-record.md).

Tests: `tests/test_moves.py`.
