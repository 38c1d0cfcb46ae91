# A resume laid its epoch out anew

**Found by** a tester of the clients.

**How it showed.** Under `tail="drop"`, dropping 120 samples that had been trained on cost 156 of the 480 left. A shuffling loader, another tail or sampler, and a second resume under `"uneven"` also missed and repeated samples.

**Cause.** New holes moved samples to before the saved position.

**Fix.** The state has its layout, and the resume keeps it. See [the design](../../what-a-count-means.md).

**Test.** `test_stamps.py`.
