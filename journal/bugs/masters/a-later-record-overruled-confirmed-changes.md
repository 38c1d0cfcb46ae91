# A later record overruled confirmed changes

**Found by** testers of corpus changes and of upgrades.

**How it showed.** A spare that had been tried alone, a new first machine, a stale worker or a paused standby undid a drop. A twin job took an addition away.

**Cause.** The record of the highest rank won whole. The files were read once, and merged only if every worker had restarted. Of two additions the later won.

**Fix.** See [changes are united](../../changes-are-united.md). The stale worker and the standby have been shown only by their testers' scripts.

**Test.** `test_a_twin_cannot_overrule_an_addition` and the three after it, in `tests/test_confirmed_changes.py`.
