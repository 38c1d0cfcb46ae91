# `index` replaced a link, and so lost its takedowns

**Found by** a tester of views and takedowns.

**How it showed.** After `index` or `index --view` at a symbolic link, jobs on that name trained on samples that were taken down from its target.

**Cause.** The new manifest was renamed over the link, even if nothing had changed. A view beside the target was not found through the link, and that error advised this command.

**Fix.** `index` keeps a manifest that is reached by a link if it still fits the corpus, and otherwise refuses and names the target. A link has its target's views. [Only `index` writes a manifest](../../only-index-writes-a-manifest.md).

**Test.** `test_a_link_is_never_replaced_and_has_its_targets_views` in `tests/test_indexing_in_place.py`.
