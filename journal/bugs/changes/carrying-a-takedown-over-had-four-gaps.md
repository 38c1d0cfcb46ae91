# Carrying a takedown over had four gaps

**Found by** a tester who read [that change](../../every-manifest-follows-a-takedown.md), before any release had it.

| how it showed | cause | fix |
|---|---|---|
| Exit 0, and a job on a former manifest kept the row | A manifest that could not be opened, as in a full cache, counted as absent | Only one that is shown absent, or is read and is no manifest, is passed over |
| Exit 1 for ever, once a former manifest was deleted or archived | A denial ended the search, and S3 denies a missing object to keys that may not list | Absence is proved as for other files. The error comes after the other manifests, and names the way on |
| A file with a new ETag counted as gone | It was read under its stored version | Its hashes decide |
| Each launch downloaded the former manifest | A takedown with only blank marks made it look needed | Those are left out of searches |

**Tests.** The four after the fixture `former` in `tests/test_other_manifests.py`.
