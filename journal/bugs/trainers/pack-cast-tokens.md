# `pack` cast tokens to another item's type

**Found by** a tester of the known limits.

**How it showed.** With sources of uint16 and int32, 1,400 of 8,000 tokens lost their upper bits.

**Cause.** The batch took the type of its last item.

**Fix.** It keeps the joined type. uint64 beside signed integers gives int64, and not floats.

**Test.** `test_pack_keeps_every_token_of_items_whose_types_differ`.
