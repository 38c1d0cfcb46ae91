# Long keys took the spare of short rows

Found by a tester of the worker's disk. With all defaults, rows of 60 bytes under keys of 85 cost up to 1.3 of uncoded delivery, where `plan` said 0.35. With `--spare 0`, such a worker exited.

**Cause.** A record with a key of 60 bytes or more takes all of its allowance. Its cuts, and 16 bytes a sample for growth, [come out of the spare](../../when-the-index-outgrows-its-allowance.md), which here was 40 bytes a sample.

| option | verdict |
|---|---|
| a larger allowance | It weakens the promise of the budget. |
| a table of shared prefixes | A record would no longer stand alone, and erasure would have to reach the table. |
| **keys in a fixed prefix code** | It takes about a third off a path, whatever the other keys are. |

**Fix.** A key of over 40 bytes is packed if that saves 8 or more. Memory has three bits for the saving, so a slot shrinks by at most 32. Room for growth is now at most an eighth of the spare, or 6 bytes a sample.
That job's epochs now cost 0.33 to 0.35.

**Cost.** Such a record has version 3, which earlier releases refuse. Each write and read of one takes a pass over its key; that was not timed.

**After an upgrade** a job with no spare got no next epoch, as a tester of the workers found. The worker judged its room by the plain keys that it held, though all that it writes are packed.
A plain key now counts as packed, and is packed when its record moves (`a_key_that_was_stored_plain_counts_as_it_will_be_written`).

**Left.** Capitals and other alphabets do not get shorter, and no code shortens all keys. With no spare, such a worker still exits.

Under `peers` with a spare of 0.1, senders sent 4 to 12% again in every epoch. They now send none for about ten epochs, until rows lie in four pieces, and then 2 to 4%. Two fixes were tried on that job, with keys of 60 bytes, and taken out:

- In an exchange, give way only once the allowance is passed, and repack once the index takes an eighth of the spare. Six epochs of 25 still sent 1 to 4%.
- Repack as soon as rows lie in three pieces, before anything gives way. An epoch then did not end within 100 s. Why was not traced.

**Tests.** `short_rows_under_a_long_path_keep_their_whole_spare`, `test_a_job_with_no_spare_takes_short_rows_under_a_long_path`. The older tests of the allowance now use keys in capitals, so that their records are as long as before.

**Why the exit stays.** To allow for each record's rounding is the table's first row: the allowance is a promise, and those records do pass it. The worker's error names a spare that fits.
