# A view that was made through a link lay beside the link

**Found by** the random lives of a manifest.

**How it showed.** A job that named the manifest itself was refused, since it had no such view.

**Cause.** Views were sought beside every name, and written beside the first.

**Fix.** `index` writes a view beside the link's target, unless that folder is read-only.

**Test.** `test_a_view_that_was_made_through_a_link_is_at_its_target` in `tests/test_lives_of_a_manifest.py`.
