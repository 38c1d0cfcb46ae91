# An addition forgot what its source had settled

**Found by** a tester of additions.

**Cause.** `corpus add` indexed the place as it is now, as if for a new job.

| how it showed | fix |
|---|---|
| A numbered or listed shard that was dropped and deleted was called missing. | Indexing is told the files of which all samples are dropped, and excuses them as it does excluded ones. |
| Once `code=en/` was dropped and deleted, the other codes became integers, and the addition was refused. | Those files' folders still count for the column's type. |
| Beside rows with `[3.0, None]`, added rows kept their integers. A new job would convert the old rows, which a running one cannot. | Indexing is told which columns the job has as floats, and converts the new. An integer that no float holds is refused. |
| A file that the job excluded by its path came in under another source's name. | That may be meant, so it is refused until `--exclude` or `--as-new` says. Adding the very folder or file that was excluded needs neither. |

**Tests.** The last four in `tests/test_additions.py`.

**Cost.** The last is a new refusal. The manifest's format is the same: its list of columns to convert now works in both directions.
