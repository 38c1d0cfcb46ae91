# On a full btrfs a master could not save its record

**Found by** a tester of [the workers' fix](../workers/no-save-on-a-full-btrfs.md). 0.3.0 had it too.

**How it showed.** Another program filled the disk of the master's folder. The master stepped down with "cannot save the job record", and the job stopped. On ext4 it went on.

**Cause.** The record is written over a padded file, but btrfs copies on write, and so needed free blocks for each save.

**Fix.** `overwrite` turns copy on write off while the file is still empty. btrfs allows no more, so the files of an earlier release [stay as they are](../workers/no-save-on-a-full-btrfs.md).

**Cost.** As on ext4, the file system keeps no checksums of those files. The record has its own.

**Test.** `test_a_master_saves_its_record_on_a_full_btrfs`.
