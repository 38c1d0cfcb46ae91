# An addition brought a renamed row back

**Found by** reading the fix for [renamed files](../../one-test-for-the-same-sample.md#a-new-name-and-a-new-reading). The test then found the second case.

**How it showed.** A row was taken down from a shard that the job lacked. The shard was added under another name, beside one that changed its types, and the job trained on the row. Besides, a running job could add nothing once its corpus had been indexed anew at a path.

**Cause.** Only `index` read such a file the former way. And `corpus add` did not know the job's place by a manifest that was set aside there.

**Fix.** `corpus add` marks the source's rows as `index` does, before the job takes them. It cannot see whether the former file has gone, so the row is also down in an exact copy of that file in another partition.

**Test.** `test_an_added_row_is_down_though_its_file_has_a_new_name_and_reading` in `tests/test_same_sample.py`.
