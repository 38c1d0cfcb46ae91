# Merged items in a resume

**Found by** a tester of the clients. A merger is the program's own code: we see which samples go in, and not where they end up.

## A drop inside an item that `pack` has cut

The state counted the used tokens from the item's start. With an earlier sample dropped, that count passed over tokens that had had no step.

The first fix cut a shorter item as far from its end as before. That repeated tokens if the dropped sample lay after the cut, or if the merger took in a later sample.
Now each item's mark lists its samples, `pack` finds them in the item by their tokens, and the state says in which sample the cut lies. A merger that changes or reorders them hides that, so its resume raises after a drop, and `untrained=1` begins the item again.

**Cost.** Stages are watched in every stream, and not only in elastic ones. Items that are lists are copied.

**Tests.** `test_stream_mergers.py`.

## Mergers that other ranks did not notice

A tester of resumes suspected a stage that merges into its last item in place. That passed for a filter, since it yields the same object; its length is now compared too.
And a cut in a sample that a merger had left alone passed, though other ranks would join it to others. Once `pack` has seen a merged item, all count as merged.

## A stage that calls `pack` itself

Other ranks refuse a state from within a merged item, but mergers were watched only before a `pack` that the stream could see. A tester of resumes read that.
With none in sight, a cut item now counts as merged if several samples went into it and it has not the last one's length.

**Test.** `test_a_merger_is_noticed_in_a_stage_that_calls_pack_itself`.

## Other batches after `bucket`: still open

A resume gives the stages all waiting samples in one run, so a merger by length joins some that were no neighbours. Each sample still comes once. Each of three designs trades that for worse:

| design | what breaks |
|---|---|
| Run the stages on each waiting item alone. | A stream has no end, so a right merger need never yield what it holds. Those samples would be lost. |
| Replay all since the oldest waiting sample, and leave out the items that are done. | After a drop or a skip, or with a merger that counts, one item has both done and waiting samples. |
| Try that replay first, and fall back. | A stage that remembers what it has seen, as one against duplicates does, drops the waiting samples in the second run. |

The second was then built as a prototype, and resumed at three points in 2,000 documents. A merger by length gave all of the next 100 batches exactly.
But after a drop it repeated 2, 4 and 0 documents, and a merger of two, three and four in turn repeated 28, 15 and 20 with no drop. So it was left out.

A fourth design was built too. It gives the stages each run of waiting neighbours, then the samples that really followed until the run's last item is out, and begins them anew. If an item takes in one of those, the run is given again.
At three points in 2,000 documents, a plain merger then gave 60 of 60 batches exactly, where today's code gives 5, 4 and 60. But a merger that keeps its buffer on its object raised at all three, and one behind a filter of duplicates lost 5 documents at one, after a drop. Today both are whole, so it was left out.

Saving the waiting items themselves would be exact, but puts the program's own objects, and dropped samples' bytes, into every state.

**A regression,** from a lead by a tester of resumes: a stage that filters and also changes its items looks like a merger, so a resume after a drop raised where 0.3.0 was right.
An item that is just its last sample, with at most one token on each side, now counts as that sample (`test_a_stage_that_filters_and_adds_a_separator_resumes_after_a_drop`).
No look at the tokens can cover a stage that shortens or tokenises. That still raises. [A trial run of the stages](a-trial-run-of-a-stage-lost-a-sample.md) was built and undone.

## A state of 0.3.0

It has the item's draws and a count of tokens, and does not say whether the earlier draws were merged or rejected. After a drop among them, or on other ranks, the count was taken as it was, which lost or repeated tokens.

A refusal of all such states would hit every filter. So the count holds only if the item is still just its last sample. Even that may be what is left of a merged item, so `pack` raises at the first merger that it sees afterwards.
Holes from before the epoch count as no drop. `untrained=1` begins the item again, now on other ranks too.

**Cost.** A merger's old state needs `untrained=1` there, which repeats part of one item. One that seldom merges raises only after some batches, so resume from the old checkpoint.

**Tests.** The four in `test_stream_mergers.py` with `0_3_0` in their names.
