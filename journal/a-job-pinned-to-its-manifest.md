# A job pinned to its manifest

## The problem

A job found its samples by indexing its corpus again and comparing digests. Three faults followed.

- One new file blocked a requeue.
- Excluding that file changed the digest, which covers the flags. `run` took the line for another job, deleted the stored one, and its checkpoint then raised `StateMismatch`.
- Every fix to indexing had to keep the old behaviour too. `--corpus-rules 0.1.0` branched in 19 files after one release.

## Options

| option | why not |
|---|---|
| Take the flags out of the digest | Changes the id of every job that has a flag, so its checkpoints no longer load |
| Index under the new flags, and compare the samples | Fails for a manifest of an earlier version. And `--exclude` can move the depth of the classes, so the same samples would get other labels |
| List the corpus as if only the manifest's files were there, as `--manifest` did | Still runs today's checks. A job of 0.1.0 with `val.jsonl` among its files is refused |
| **Let the manifest say which files count, and only check them** | chosen |

Only the last was built; the others fail on the cases named.

## How it works

`check_files` lists the corpus, and reads a file of the manifest only if its stamp is new. Whole files and token windows are hashed at the manifest's offsets, so no format's code runs.
Tars and staged files must be divided again, in the `Encoding` that the manifest names and with later refusals off. That is all that is left of the rules, with one exception:
the digest of 0.2.0 covers whether 0.1.0 would have found other classes, so `classes::is_relabelled` keeps those ten lines. Without them a job on `train/cat/...` would get another id.

Other flags select the same samples if they keep each of the manifest's files in its split, let in no file that the old flags left out, and divide the files alike.
Files are read for this only if `--format`, `--columns` or the window differ. The nodes then get the manifest's flags, so the record and the staging folder stay as they were.

New files are counted by today's listing, which knows what a corpus's own records leave out. If that listing refuses the corpus, they are counted by name.

A machine may know the job and lack its manifest. It then indexes the oldest files that hold the job's number of samples, and the job's id confirms the result.
A cut-off time would have needed the store's clock to agree with ours.

`tests/stored/*-manifests.tar.gz` hold what builds of 0.1.0 and 0.2.0 made of eleven awkward corpora.

## Wrong turns

- `up` first took any manifest in its folder for the job's. A refused start can leave one of the same samples under other flags, whose digest is another. It now checks the record.
- A manifest at a URL was to go in one request of up to 1 GiB. The client gives a request 20 s to be answered, so over 32 MiB it goes in parts, which object_store cannot make conditional. For S3 we add the condition to the request that joins the parts. Azure signs that header and Google's uploads in parts take none, so every upload also looks for the object just before it ends.

## Tests that changed

| test | change | why |
|---|---|---|
| three tests of `--corpus-rules` in `test_stored_state.py` | ported to `test_stored_manifests.py`, with six of their seven pinned ids | the jobs now go on with no flag. The seventh corpus was 16 MB, and a smaller one is checked by its keys |
| `test_a_sample_from_a_shard_splits_into_its_fields` | its half under the old rules moved there too | |
| `test_a_cut_download_has_the_very_bytes_of_such_a_shard` | lost the line that indexed under the old rules | the flag is gone |
| `test_a_{sender,master}_goes_on_if_the_corpus_is_put_back_while_it_tries` | deleted | they paused a node while it tried the other rules |
| `test_a_new_job_refuses_a_corpus_that_has_outgrown_its_manifest` | keeps only `--new-job` | a requeue on new machines looks like a new job, and must go on |
| `test_a_restart_with_other_settings_is_refused` | two of its flags now select other samples | the old ones selected the same. `test_pinning.py` has both: one resumes, and the typo is refused |
