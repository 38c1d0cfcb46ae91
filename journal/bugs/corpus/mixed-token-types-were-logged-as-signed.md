# Signed beside unsigned token files were logged as signed

**Found by** a tester of formats: the log named `int16` for a corpus whose second file was `uint16`, so a program that followed it read the token 50000 as -15536.

**Cause and fix.** Only widths were compared, and the first file's type was named. No token is negative, so the log now names the unsigned type if any file has it. A refusal would have stopped sound corpora.

**Test.** `test_signed_beside_unsigned_tokens_are_named_by_the_type_that_reads_both`.
