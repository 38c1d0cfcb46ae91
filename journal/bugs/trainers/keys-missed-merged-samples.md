# Keys missed merged samples

**Found by** a review of the guides' limits.

**How it showed.** `mark.keys` had only the last sample of each item, if a stage merged in place at the same length, or called `pack` or `bucket` itself.

**Cause.** A filter was told from a merger by its last item's identity and length. And a `pack` within a stage never met the check that joins keys.

**Fix.** An item that follows an unanswered one is also compared by its contents: a tensor's count of changes, or a checksum. A `pack` or `bucket` asks the check around it whenever draws are missing. To raise there was simpler, but would refuse a filter that is exact today.
That costs two checksums for each item after one that a filter has dropped, and one for each behind a prefetcher that is no `one_for_one`.

**Still open** for objects of other classes, whose contents are not compared. One that was changed in place looks like one that a filter has passed. `test_a_marks_keys_have_a_sample_that_was_merged_in_place_into_any_object` is expected to fail.

We tried comparing `vars(item)`, in commit 371074783, and reverted it. It passed that test, but broke a plain filter of images: PIL decodes lazily, so `getextrema()` changes the attributes, and the keys then named each rejected image too.
`test_a_filter_that_decodes_an_image_adds_no_rejected_sample_to_its_keys` shows that. Two variants were not built. Counting every unanswered sample for an unknown class breaks the same filter. Comparing only dataclasses breaks a filter that sets a field.

**Tests.** `test_a_stage_may_merge_into_its_last_item_in_place`, `test_a_streams_marks`.
