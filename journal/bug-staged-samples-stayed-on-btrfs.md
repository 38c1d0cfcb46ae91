# On btrfs, dropped samples of staged copies stayed on the device

**Found by** a tester who checked a record of requests against the promises.

**How it showed.** Five epochs after a drop, all 20 dropped samples were still on the device, though in no file.

**Cause.** Only workers turned copy on write off, so the zeros for a staged copy went into new blocks.

**Fix.** Staged copies, mirrors and the samples that are kept aside are made with it off. btrfs heeds that only for an empty file, so a copy of an earlier release stays as it is, and a snapshot keeps old blocks anyway.

**Cost.** btrfs neither compresses these files nor keeps checksums of them. Senders hash each sample that they read.

**Test.** `tests/test_staging_on_btrfs.py`, as root.
