# A move was refused for a drop on another view

**Found by** a tester. [The check of other lines](a-move-left-more-behind.md) bred it, and no release had it.

**How it showed.** An unnamed job had a drop. New machines of another, on a view, exited with 2 if they were given `--moved-from`.

**Cause.** The move took any unnamed job with the same seed, spare and readers for this one. The refusal that it upholds is only for a corpus that was indexed anew.

**Fix.** Two unnamed jobs are not one if either is on a view.

**Left.** A store that lists no files shows no views, so there the line must still leave `--moved-from` out, as the refusal says.

**Test.** `test_an_unnamed_job_moves_without_the_drops_of_one_on_another_view` in `tests/test_moves.py`.
