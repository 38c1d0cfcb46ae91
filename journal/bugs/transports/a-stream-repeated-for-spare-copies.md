# A stream was repeated for spare copies

**How it showed.** Seed 200140060750 has no fault, and its first epoch took 1.053 passes, where the judge allows 1.05.

**Cause.** Each disk held nearly the whole corpus, and declined a few copies. The source is read twice, and a slice that trainers read counts its repeats, so the budget grew with the early release.
Workers then wanted those copies from a stream that was over, said that they had missed much of it, and the master sent it again.

**Fix.** Lasting copies no longer count towards having missed much. The next epoch's stream offers them at the same cost, and a worker that really missed a stream lacks its slice too.

Keeping the budget from growing was not built. It would shrink the disk of every job with a repeated source, for a rare few kilobytes.
