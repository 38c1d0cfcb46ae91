# A test measured a release's write with empty figures

**Found by** a developer, after the figures had gained the members' digest.

**How it showed.** `a_release_writes_neither_old_events_nor_unchanged_members` holds a release to 1,000 bytes in etcd. With the figures of a large job in place of zeros, it wrote 1,125.

**Cause.** Each epoch's key named all its figures, though half of them are mostly zero.

**Fix.** It leaves those out. The test has the large job's figures, and its old limit. Repairs or an early start add about 25 bytes for each figure that they set.

**Cost.** An earlier release that reads such keys shows no figures for those epochs.
