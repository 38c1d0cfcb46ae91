# No warning came for rows that were alike until compressed

Foreseen by the developer of [the warnings](../../warnings-from-the-forecast.md).

**How it showed.** Of 1,000 rows of 60 kB, one in fifty did not compress. Among 16 workers `plan` had an epoch at 0.81 of uncoded delivery, and nothing warned.

**Cause.** The warning goes by the job's profile, and took each row for the mean of those of its size before compression. So it saw no padding.

**Fix.** The profile also has their bounds. A compressed corpus that passes is forecast again with each row at one of them, and the same mean. Of ten such jobs, from 0.44 to 0.81, all are now warned of, and none was.

**Cost.** A second short forecast. It errs towards a warning. Eight jobs on Python's library, as files, classes, chunks and padded functions, cost 0.20 to 0.31 and got none.

**Test.** `a_few_rows_that_do_not_compress_among_others_of_their_size_are_warned_of`, in `crates/forecast/src/caveat.rs`.
