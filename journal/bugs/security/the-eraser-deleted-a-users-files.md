# The eraser deleted files of the user's

**Found by** a tester of the latest fixes: after a drop under `--staging /scratch`, the user's own `/scratch/checkpoints/step-900.unfinished` was gone.

**Cause.** The fix for dropped rows in abandoned copies took every folder under `--staging` for ours.

**Fix.** It deletes only a name that staging gives, 16 hex digits or, as the next tester showed, the 32 of 0.2.0, and only in a folder that has staging's lock.

**Test.** `test_the_users_own_unfinished_files_beside_the_staging_folder_stay`.
