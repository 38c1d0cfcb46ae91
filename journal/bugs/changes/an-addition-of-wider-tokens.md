# An addition brought tokens of another width

**Found by** a tester of stores and formats.

**How it showed.** With no `--token-bytes`, int32 tokens joined a job of uint16, and `frombuffer` gave `20, 0, 20, 0`.

**Cause.** Stated types were compared only within one place.

**Fix.** `add` refuses a stated width that none of the job's sources of tokens has, unless `--token-bytes` asks for it. Earlier additions are made again as they were. A mixture that begins with two widths still passes and logs both, since its trainer may tell them by key.

Signed and unsigned tokens of one width pass, as they [do within one corpus](../corpus/mixed-token-types-were-logged-as-signed.md). No token is negative, so int16 tokens are the very bytes of uint16 ones. The other way round, only a token over 32,767 differs, and a vocabulary that fitted int16 has none.

**Test.** `test_tokens_of_another_width_are_added_only_on_request`, in `tests/test_described_shards.py`.

**Cost.** Two flags, for whoever means it.
