# The advice to exclude a denied README was refused too

**Found by** a tester, before any release had it. [Denials in checks](../../denials-in-checks.md) bred it.

**How it showed.** Keys could list a bucket and read only the corpus. `index` advised `--exclude README.md` for the one above it, and then refused again.

**Cause.** The denied look was noted before anything had read `--exclude`.

**Fix.** The look for an excluded list only tells whether the glob matches, and a denial there casts no doubt.

**Tests.** `test_a_card_above_that_may_be_seen_and_not_read_is_refused[GET and HEAD]` in `tests/test_denied_checks.py`.
