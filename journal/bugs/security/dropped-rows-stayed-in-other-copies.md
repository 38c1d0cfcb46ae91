# Dropped rows stayed in unfinished copies, and in those with other columns

Found by a tester of additions. After the promised release a dropped row could still be read in the cache, if a `reshuffle index` had been interrupted there, or had been given other `--columns`.

**Cause.** [The sweep](dropped-samples-stayed-staged.md) knew copies only by the names in the job's own manifests.

**Fix.** It deletes unfinished copies, as staging itself does, as soon as nobody holds their folder's lock. And it looks the dropped keys up in each cached manifest that has another copy of the same file.

**That missed three more,** two of them found by a tester of the operator's tools: a copy whose manifest lies elsewhere, a mirror of an object with a new ETag, and `up`'s own folder once the cache had one too.
So each copy and mirror now says what it holds, in a `.contents` file beside it that names its file by path and size alone. To mistake another corpus's file for it costs that job a second read. In a mirror, the sample's hash is checked first.
`up` stays with its own folder, and deletes it when it is given `--staging`.

**That erased another corpus's rows,** as a tester of erasure showed with shards of the same names and sizes. The list now says how the file was read, and has four bytes of each sample's hash. Under the job's own reading those must match (`test_another_corpus_whose_shards_have_the_same_names_and_sizes_is_left_alone`).
Under other `--columns` the two copies may share no byte, and a Parquet file's other columns were never read, so nothing links them or parts them but the file's place and time. Going by those missed a touched file and a copied corpus. That case stays open, on the side that costs only time.

**Machines were missed too,** the same tester found: one whose `--dir` had been emptied, one that had only run `index`, and one whose folder of 0.3.0 lacked an addition's manifest. Only a manifest in the folder had marked a former sender.
Now any machine of a launch that has staged anything erases, and looks for the manifests in its folder, its cache and at `--manifest` once a drop is due.

**A failed sync** left the zeros in the page cache, where the next try found them and wrote nothing. A tester of the record found that. The copy's pages are now dropped after such a failure.

**Open until 0.6.0, for copies that earlier releases made.** Those are bare samples end to end, named by a hash. With no manifest nothing says which file they are of, or where a row begins.
Nor can the dropped bytes be searched for, since the copy may hold only columns that the job has never read. To delete every such copy would take those of all other jobs, running ones too.

**Tests.** In `tests/test_erasure.py`, from `test_an_unfinished_copy_goes_once_nobody_writes_it` on.

**After 0.5.0,** a drop of rows deletes the idle copies that neither a list nor a manifest in the cache describes, of whatever corpus. They are staged again if a job needs them (`test_a_copy_of_0_3_0_with_other_columns_is_erased_though_its_manifest_lies_elsewhere`).

**Cost.** Six or seven bytes a staged row, and an empty file a mirror. After a drop, one read of each cached manifest that has another copy of the file.
