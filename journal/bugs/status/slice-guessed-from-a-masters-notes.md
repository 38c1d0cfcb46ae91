# `slice` guessed from a master's notes

Found by testers of the operator's tools.

| how it showed | cause | fix |
|---|---|---|
| After a master's disk was wiped, an earlier epoch was divided among today's members. | No figures counted as no change. Even with figures it went by the count of workers and by events, which are forgotten. | An epoch's figures have a digest of its members. With none, it takes `--members`, unless the job has never changed. |
| A backup, or the folder of a master that had been down, gave dropped samples and missed added ones. | It went by the record alone. | Unless a leader answers, it adds the change files, as a master does. If the job has several masters and no such files, it refuses. |

**Tests.** `tests/test_slice_command.py`.

**Cost.** About 35 bytes an epoch in the ledger, and those two refusals.
