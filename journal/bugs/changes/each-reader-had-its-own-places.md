# Each reader had its own idea of where a link had led

**Found by** a tester, in scripts and in random lives of a job.

| how it showed | cause |
|---|---|
| A move lost a takedown that lay where the link led before a copy. So did an unchanged line, if only the manifest had been moved | The move checked only a link that had moved on to another manifest, and a place with no manifest was skipped |
| After a link had moved on, a key that was taken down there stopped the relaunch, and behind a link to the file the running job too | Only a running job behind a folder's link knew such takedowns for another manifest's |
| A job wrote its takedown back into a folder that had gone to another corpus | An earlier place stayed the job's for as long as it existed |
| `slice` printed a row that the job lacked | It ignored the trail |
| `--replace` stopped a launch for a move that was then refused | It had no trail, and took a missing file at the new place for an outage |
| New machines lost a drop and an addition after the link had gone to a stale copy | The master wrote changes only when they were made |

0.5.0 had no trail, and so the first and the last.

**Fix.** [One function gives a job's places](../../a-jobs-places.md).

**Tests.** `tests/test_links.py`.
