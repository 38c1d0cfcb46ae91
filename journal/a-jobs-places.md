# A job's places

**The problem.** A link at `--manifest` may be pointed elsewhere under a job. Three fixes in a row each bred bugs: [a memory of earlier names](bugs/changes/a-link-took-a-job-along.md), [a trail in the record](bugs/changes/only-a-masters-memory-knew-where-a-link-led.md), and [a second check of moves](bugs/changes/a-move-checked-where-a-link-led-now.md). A tester then found [six more](bugs/changes/each-reader-had-its-own-places.md) in half an hour.

There were four answers to "where are this job's files": each reader's own memory, the trail, the place that a link had left, and the typed name. Each caller had picked one.

**The rule** is `Course::places`, in `crates/program/src/course.rs`. It has no memory. Its input is the given name, the trail and the job's digest.

1. The places are the names on the way to the manifest now, and those of the trail, which has every place that a look has seen. Takedowns, changes and notes are read at all of them.
2. What is there now decides what a place is worth.

| it has | takedowns' bytes | their keys | written to |
|---|---|---|---|
| the job's manifest, perhaps set aside | bind | cast doubt | yes |
| another manifest, or none | bind | say nothing | no |

3. The job's home is where its links last led to its manifest, passing over places that now have another. A look fails unless the manifest is there. When the home changes, the master writes the job's changes, added manifests and highest epoch there.

A move compares the new place with all former ones, in one check, and ends the trail. Another name for the same place keeps it. The master alone keeps the trail, so `slice`, `corpus` and `--replace` get it from there.

| option | why not |
|---|---|
| Store the real path as the job's `home` | A job must follow a link to a copy, and each line with the link would need `--moved-from` |
| Judge a takedown's keys by the manifest that it was made on | That may be missing, as after indexing at a new place, and its keys must then still stop a job |
| Read only takedowns beside another manifest | That was one more special case. A job's changes also lie beside a link to the file, where a move on new machines must find them |
| Let the job copy takedowns to its new home | It would bind other jobs by a guess, and a job need not be able to write there |
| Write them there as the job's own changes | That ties its name to its settings, and fails for ever on a read-only share |
| Wait for an earlier place that has gone | Deleting the old folder is the usual end of such a switch |

**Wrong guesses.** That a place with no manifest says nothing: `mv` of the manifest alone leaves the takedowns behind. And that any change of name may end the trail, once it is checked. The random lives of a manifest then found two errors that advised each other's lines, for a job that needed the name of its manifest with a suffix. And that the trail needs only the job's own places, of which the last is its home: [a tester broke both](bugs/changes/the-trail-forgot-where-a-link-had-moved-on-to.md).

**Cost,** not timed. While a link has led to several places, each look opens the manifest at each earlier one. One that cannot be read holds the job up, also after a restart. A link to the file that has moved on used to stop the job over a key with other bytes, and now warns, as a folder's link did.

## Limits

- Machines that are all new have no trail. They read only where the link leads now. Nor does a job know where a folder's link led while it was not running.
- An earlier place that is not mounted looks like one that was deleted. Its takedowns count again once it is back.
- Beside another manifest, nothing tells the job's sample in another encoding from another sample with its key.
- A link to the file keeps every takedown that was given it. While it leads to the job's manifest, their keys cast doubt, like those of any manifest that was once at a path.
