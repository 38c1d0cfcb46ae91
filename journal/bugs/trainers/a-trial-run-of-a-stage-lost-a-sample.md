# A trial run of a stage lost a sample

**Found by** a tester of training. After a drop, a resume with `untrained=1` silently lost a whole sample, if the merger before `pack` kept its buffer on its object.

**Cause.** To tell [a merger from a stage that filters and rewrites](merged-items-in-a-resume.md), the resume ran the stages on copies of the item's last sample, and compared the result.
The real pass was suspended meanwhile. The trial took the sample that the merger had read ahead, and left a copy in its place.

**Fix.** The trial is gone, so a stage runs once for each iterator. A copy of the stage would not make it safe, since closures, globals and files stay shared.

**Test.** `test_a_resume_takes_no_sample_from_a_merger_that_keeps_its_buffer_on_itself`.

**Cost.** The refusal that the trial had cured is open again: `test_a_stage_that_filters_and_rewrites_resumes_after_a_drop` is an expected failure.
Such a stage reads two samples and yields tokens that neither has, just as a merger that tokenises does. `untrained=1` or two stages get past it, and each of these refusals now names `untrained=1`.

**Other designs,** thought through and not built:

| design | why not |
|---|---|
| After a drop, begin the new item from its start if it shares no run of tokens with the used ones. | Unrelated texts share runs by chance, and a merger that tokenises or shuffles the joined text need leave none. |
| On other ranks, go on if the item's last sample alone gives an item with the same digest. | That shows only when one rank draws the sample. A real merger would raise on that rank alone, in mid-training, where now all raise as they load. |
