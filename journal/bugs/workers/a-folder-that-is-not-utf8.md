# A folder whose name is not UTF-8

Found in the review of 0.1.0. Case: `disk/folder_name_not_utf8`.

**How it showed.** A worker with such a `--dir` panicked as it handed over its first slice.

**Cause.** A slice's header names two files, and serde refuses such paths.

**Fix.** They are sent as bytes.

**Cost.** None.

**Tests.** `test_a_workers_folder_need_not_be_utf8`.
