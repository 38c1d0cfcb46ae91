# A deleted shard left new files, and other finds in pinned corpora

**Found by** a tester of launches.

| how it showed | cause and fix | test |
|---|---|---|
| Once a dropped tar shard was deleted, its `.idx` or `.sha256` counted as a new file. So `--new-job` deleted the job, and an addition took it for a sample | Such a file was known only by a listed shard. Those that the job may have deleted now count too | `test_what_described_a_deleted_shard_is_no_new_file` |
| A grown Parquet shard outside its partition brought dropped or held-out rows back | Its rows lack the partition's column. It is now also read as each partition is that has such rows, which costs a pass for each: 32 s in place of 1.1 s with drops in 100 partitions | `test_a_grown_shard_is_known_outside_its_partition` |
| An addition changed released epochs after a first `--job`, or once a link led to another copy | The note of the highest epoch now follows both, as the change files do | `test_the_highest_epoch_follows_a_link_and_a_name` |
| A range or a single shard was held to no checksum, nor was any to one in UTF-16 | The usual names are asked for, and UTF-16 is refused by name | `test_a_range_or_a_single_shard_is_held_to_its_checksums` and the next |
| Another service's nested setting in `~/.aws/credentials` became S3's | [The fix for indented keys](../../../tests/test_logins.py) had stripped every indent. A deeper one now stays | `test_another_services_nested_setting_is_not_taken` |

A second tester found neighbours, which are fixed too: a shard under another partition column, a list whose names have a folder before them, two lists that disagree, checksums that came after a range was indexed, and a manifest that was set aside twice.
A `.sha1` or `.sha512` file stays a sample, with the warning that any stray file gets: to leave it out would change the slices of a job that has begun.
