# Old shards exempted new ones from checks

**Found by** a tester of the change that lets an addition skip the checks of the job's own shards.

**How it showed.** A new shard in a range of URLs was added though it failed its `.sha256`. And a gap among new shards passed if they were numbered below the job's.

**Cause.** Only the first new shard was probed for a checksum's file. Every number below the job's last shard was waived.

**Fix.** The job's first shard is probed too. A number between two new shards that lie below the job's is not waived. One between the job's own still is, since the job has accepted that gap.

**Tests.** tests/test_added_shards_among_old_ones.py.
