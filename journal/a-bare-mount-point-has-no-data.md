# A bare mount point is a folder with no data

**Problem.** A job with `--manifest` may resume while its corpus is unmounted, but must refuse a corpus that has changed. `run` told the two apart by names:
up to four files that were empty, hidden, or had "mount" or "readme" in their names were notes. A reviewer rewrote `amounts.jsonl`, and the job trained on the old rows and exited with 0.
`--replace` had the same guess, and there one bare source also excused a change in every other.

| option | verdict |
|---|---|
| keep the names, but never for a file that the manifest lists | `amounts-v2.jsonl` in place of `amounts.jsonl` still passes |
| any folder that has none of the manifest's files | every corpus that is replaced under new names passes |
| only a folder with no entry at all | refuses `lost+found`, and the empty `NOT_MOUNTED` that jobs have resumed beside since 0.1.0 |
| a folder that has none of the manifest's files, and no bytes that indexing would take for samples | chosen |

The chosen rule (`is_a_bare_folder` in `corpus/src/index/given.rs`) has no list of its own. It asks the listing that a new job would use, so whatever passes could not have been trained on.

**Cost.** Where each file is a sample, a note with text in it is one too, and the resume is refused. The user empties it, hides it, or gives `--exclude`.

**A source that was dropped whole** is the other reason for missing files. Its files were already allowed to be gone, but its folder or single file was not.
Now a source with no samples left may be missing or unreadable, and is not staged. It is still listed if it is there, so that another corpus in its place is noticed.

**Tests.** `tests/test_absent_corpus.py`.
