# A denied change file counts as missing only with a witness

**The problem.** S3 answers 403 for a missing object to keys that may not list. Keys that may read only the manifest get the same 403 for a change file that exists. So a launch with such keys took the job for one with no changes, and trained on dropped samples.
[The first fix](bugs/changes/unread-change-files-counted-as-none.md) put a mark into manifests that `run` or `up` wrote. The mark said that `MANIFEST.made-0` lay beside it, and a denial of that file then stopped the launch. Any other manifest stayed open to the bug: one from `reshuffle index`, from an earlier release, or a copy. `test_keys_that_may_read_only_the_manifest_miss_no_change` showed that.

**The wrong guess** was that both kinds of keys must be served without anybody's help. Under that demand the difference has to be inside the manifest, and old manifests cannot have it.

**The rule.** No answer is not "absent". A denial means "missing" only if the same keys can read `MANIFEST.made-0` or `MANIFEST.change-1`. Otherwise the launch waits, and then fails with a line that names both ways on: wider keys, or an empty `made-0`.

| who writes `made-0` | why |
|---|---|
| `reshuffle index` with a URL, also if the manifest is there already | jobs may later run with keys that only read |
| `run` and `up` with readers, when they write the manifest | as before |
| any reader that finds no witness | keys that may write then need no upgrade step. Keys that may write the file but not read it still fail |

`change-1` counts so that a stored job with changes needs no new file. A store that answers 404, as any does to keys that may list, never reaches this code.

The witness is only created, never replaced. The first version replaced it, and a tester showed that keys which may read only their own objects then read their copy back and missed a drop.

The mark is deleted, with the code that read the end of a remote manifest. It lay before the summary, where no reader looks, so the manifests that have it open as they did. `test_a_manifest_with_the_mark_of_0_4_0_is_the_same_jobs` checks their digest and slices.

**Cost.** Keys that may neither list nor write, beside a manifest with no changes that 0.4.0's `index` or an earlier release wrote, need somebody to create `made-0` once.

**What remains.** Keys that may read `made-0` but not the change files pass for keys that see everything. A policy would have to name that file on purpose, or let the keys read only the manifest and their own objects, beside a manifest of an earlier release that has no witness yet.
