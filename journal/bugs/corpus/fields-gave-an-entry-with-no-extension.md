# `fields` gave an entry with no extension

**Found by** a tester of formats: a tar entry `a` between `a.cls` and `a.txt` came as the field `""`, though indexing and WebDataset leave it out.

**Cause and fix.** With no dot, the name equalled its stem. A field now needs a dot.

**Test.** `test_an_entry_with_no_extension_is_no_field`.
