# A running job asked only for the next takedown's number

**Found by** testers of recipes, of restores and of a job's record, and a reviewer.

**How it showed.** A running job missed a confirmed takedown after a restore had freed its number, after its link was repointed, while the takedown's file was missing, and once the manifest had left its URL.

**Cause.** A look was one request. Links were resolved once, and a full reading came once a minute and compared only the last file.

**Fix.** [One door](../../one-door-to-the-manifests-place.md).

**Test.** The three tests of a running job in `tests/test_side_files.py`.
