# Takedowns

A drop needs a live master and belongs to one job. A tester branched a job under another `--job`, and the branch trained on all eight samples that its trunk had dropped.
[`reshuffle takedown`](../docs/takedowns.md) writes a drop beside the manifest instead, and every master takes it in through the ballot that already adds changes which a record lacks.

## Where it is kept

| option | outcome |
|---|---|
| An entry among `MANIFEST.change-N` | Not built. The look before a release would then also bring in other jobs' changes, a job without readers would depend on every other job's files, and the manual tells operators to blank the files of finished jobs |
| Files named by their content | Not built. They need no conditional write, but finding them needs a listing, which web servers and narrow keys lack. And they have no order, while checkpoints name drops in order |
| A second numbered series, `MANIFEST.takedown-N` | Chosen. It shares the change files' code for checksums, gaps and witnesses, and "is there a new one?" is one request for the next number |

The price is that 0.4.0 does not see them, where it would have refused an unknown change file.

Two writers of one number are told apart by the store's conditional write. The writer of manifests falls back on "look, then write" where a store has none, and one that ignores the header gives no sign at all. Either could lose a confirmed takedown.
So the command first writes one object twice, and goes on only if the second write is turned down. A folder must take a hard link.

## Ids, keys or bytes

Ids are small, and a master needs no manifest for them. But `reshuffle index` replaces a manifest at a path, and every id then moves. Keys survive that, but a row's key is its position.
So a file has the ids, and for each sample 8 bytes of hash of its key and 8 of its content: 22 MB at the cap.

The first rule guessed (commit 2fd9d18d has it). In another manifest a takedown had the same keys, and the same bytes where a key was gone or had changed, unless over eight samples had those. A tester broke it in four ways:

- Rows that were cut out of a shard took down the rows that moved up.
- A takedown of such a row said "down already" and wrote nothing, so the row came back at the next indexing.
- Nine copies of an image came back when their folder was renamed.
- A deleted training copy of a validation sample took that sample down, and so stopped every job.

| rule | outcome |
|---|---|
| Bytes alone | Not enough. A new column or a repacked tar changes the bytes of every sample, and all would come back with no word |
| Bytes, and all copies go unasked | Not built. One label file or one empty row would take thousands down, and that cannot be undone |
| Bytes only where no copy was spared | Not built. A spared copy may be deleted later, and then nothing follows the sample that was meant |
| Bytes, the list names all copies, and a rewritten key is refused | Chosen |

So equal bytes mean the same in the first manifest as in any later one. The price is a pass over the whole manifest for each takedown, and that one of two copies cannot be taken down alone.
At first a rewritten key was refused only if its old bytes were gone. A second tester kept an old copy of the shard beside the one with a new column, and the key was served again.
That looks just like a new row put in before the old one, so both are now refused. `test_it_outlasts_indexing_anew_…` has such a row, and now follows the error's advice.
The validation split cannot change, so the file notes which contents it had too. Only a copy that is new there counts.

A key with other bytes is plainly another sample in two cases: the takedown's bytes are elsewhere, or its own manifest has the new bytes. Otherwise "encoded anew" and "replaced" look alike, and we refuse.
The way out needs no flag, since repeating the takedown or renaming the file says which it is. That is why a repeat on a new manifest writes a file, even if its samples are down already.
We thought of storing a neighbouring row's hash, to do without the former manifest. That misses an edit of only some rows, and fails once the neighbour is cut out too.

## Keys that cannot see

S3 denies a missing object to keys that may not list, and a denial counts as "missing" if the keys can read `made-0`. Keys that were allowed only the names that 0.4.0 wrote could read that, but no takedown and no `taken-N`. They trained on everything, with no warning.

A witness of the takedowns' own as proof would refuse every such job, since no manifest of 0.4.0 has one. So the witnesses are now named `made-taken-N`. Those keys can read them, and 0.4.0 ignores them.

Keys that may read nothing but the manifest get the same answers with and without a takedown, and 0.4.0 allowed them for a job without readers. At first such a job, and `open`, warned and went on. We listed that as a proven limit, but it was one only as long as every such job had to go on.

| option | outcome |
|---|---|
| New manifests say that takedowns may lie beside them | Not built. A manifest of 0.4.0 can get takedowns too, so the wrong answer would stay for those, and every new one would be refused just as below. A like mark for change files was [taken out](bugs/changes/unread-change-files-counted-as-none.md) for that reason |
| The same in the object's metadata | Not built. It has the same gap, and a copy or a web server in front of the bucket loses metadata |
| `takedown` marks the manifest's object | Not built. It alone would break no job of 0.4.0. But S3 changes metadata only by a copy onto itself, which races with readers. A web server has none, so there the bytes would have to change, and a URL is written once. A cache may also serve the old object |
| Refuse, and name the permission and one way to say that there are none | Chosen. It is the rule that jobs with readers had already, and no format changes |

The price is an upgrade step for those jobs: wider keys, or `RESHUFFLE_NO_TAKEDOWNS=1`. It is a variable because it belongs with the keys, and `open`, `run`, `up` and a master all read it. It counts only if nothing shows a takedown.
We had expected presigned URLs to need it, but a URL with a query has never been accepted.

- **A listing is proof too.** Keys that may list the bucket and read only the manifest and the corpus go on with no step, until a takedown is listed. They used to get the warning. For them the look before a release lists.
- **A master that was started by hand had a gap of its own.** With no readers it founded or recovered a job whenever its look failed, be that a denial or an outage. It now waits, as one with readers does. A master that restarts while its workers run still needs no look.
- **Every launch that writes a manifest now leaves `made-0`,** and not only one with readers.
- A private job told its user to download a manifest from its URL, which left the takedowns behind. It now names the files beside it.


The check of promises found two more ways past such keys. A takedown that was killed before its witness left a gap, behind which they saw no later one, so each now writes the missing witnesses first. And with no `made-0` they never asked for a witness at all.

## A launch that leaves its manifest

This is how 0.5.0 did it. A move is now [declared](the-place-is-in-the-record.md), which closes the wrong answer below.

A launch with no `--manifest` used to erase the record's. The first fix looked there once, and went on if that place did not answer. The check of promises pointed out that an outage is just when a user drops the flag, and the place was then forgotten for good. A mistyped URL or a bare copy was not checked at all.

Now any master whose `--manifest` is not the record's looks at the record's first, and all that is down there must be down at its own.

| the former place | then |
|---|---|
| has a takedown that the new one lacks | Refused. To take it into the record instead would leave it unknown to new machines |
| does not answer, or denies the keys | `run` and `up` refuse, and a master by hand waits, unless `RESHUFFLE_NO_TAKEDOWNS=1` |
| is a path with no manifest, and the line has none | The same. It may be a mount point |
| is a path with no manifest, and the line has another | It goes on. That is how every move looks |

So an unmounted share, together with a copy that lacks a takedown, still gives a wrong answer. The job's notes at the new place are no proof of a move: a copy of the whole folder from before the takedown has those too, and a job without readers has none.
`47101e91` refused it, and so made every move take the variable once. That was taken back. 0.4.0's manual allows a move with no step, the stored jobs of 0.4.0 no longer opened from another folder, and masters that see the manifest under different paths needed the variable for good. All of those users would have paid, most with no takedown at all, for one who gives a copy without its files against the manual. It is a known issue.

A master by hand that takes over running workers leads at once, and looks at the former place before its first release. If that does not answer it goes on, as a running job does in any outage.

## The look before a release

This is how 0.5.0 did it. There is now [one kind of look, and a lease](one-gate-with-a-lease.md).

A look must begin after the epoch is asked for. It could begin at the first member's request, and so hide behind the stragglers. It begins at the last one's, which costs at most one request, and also holds for a trainer that takes a request back. It overlaps with any wait for the slices.

- **It has its own thread and connection.** The keeper of change files lists twice and reads twice for each look, makes a client for each request, and waits out outages for good.
- **A denial costs two more requests.** To prove that it means "missing" takes 0.3 s of pauses, which a routine look does every 10 s, on a second thread. At first a release took any denial for that, and one 403 hid a takedown with no word. Now the next witness must be denied too, and the manifest served.
- **Routine looks are needed anyway.** Files may be deleted at once, and a delivery that waits for one reaches no release.
- **A store that is down costs 5 s once,** and then 1 s whenever a new look is begun. A file that is there but damaged holds the job, since going on would train on known takedowns.

Left alone, a master would write each takedown into the job's own change files too, as any change that its record has. Those files tie a name to its settings, so one takedown would refuse a named job after an unnamed trial. So a job writes them only once it has a change of its own.

## What else had to change

- `Dataset(corpus=...)` copies its manifest, and so escaped. It now leaves a link to the original beside the copy.
- Staged copies are of whole files, so a job on a view kept the bytes of taken-down samples that it had not chosen. Its senders now erase those.
- After files were deleted, `reshuffle index --view` made another manifest, which a URL refuses. It now keeps one that lacks only spent files.
- A job that had added a folder trained on its samples, after the manifest was indexed anew and they were taken down from that. To refuse such a takedown would have left the race with a later addition. So a look also searches the added sources' manifests, and a release waits for one that had all of them.
- A line with two keys and a tab between them took down only the first, since the second stood where a source does. Sources have any names, so a list is refused if such a word is a key.
  `--block` still passed over it, and `--select` made it a source. So did a takedown if the key was quoted in a third column, was one of several as in `a,b`, or came after a million other words.
  All lists now go by one rule, and a view's words go through its sort, so they take no memory. To allow only a source's name after a tab would have been simpler, but block lists have reasons there.
  Under `--ignore-unknown-keys`, a key with a space or a second CR after it counted as unknown, and was trained on. That is refused too.
- Uniting drops sorted all earlier ids for each new one, which is quadratic in the number of takedowns. It builds one hash set now.

A script saved two lists in 60 other ways, for each of `--block`, `--select` and `takedown`. None was misread without a word. Under `--ignore-unknown-keys`, a key in another case or Unicode form is still ignored, with the warning that names it.

## Times

`python benchmarks/takedown.py`, three runs each, on four cores of a busy machine:

| seconds | 10,000 samples | 10 million samples |
|---|---|---|
| a takedown of 1 key | 0.014 to 0.034 | 0.7 to 2.4 |
| one of half the samples, or of the cap | 0.027 to 0.048 | 6.3 to 7.5, in 0.28 GB |
| the first sample of `open` after that | 0.018 to 0.024 | 0.11 to 0.12 |
| the same through a view | 0.021 to 0.027 | 0.66 to 0.82 |
| the same after indexing anew, with no notes | 0.027 to 0.034 | 10.9 to 11.7 |
| the same with notes, in a later build | 0.019 to 0.022 | 0.12 to 0.15 |

The first two rows are from before a takedown searched for copies. That pass was not timed on 10 million samples, but is the one in the fifth row. Indexing anew was the worst gap, since each `open` searched the new manifest. `index` now notes what it has found.

### A relaunch that seemed to hang

A tester took down 990,000 of 2.4 million samples, and a relaunch on a new disk under etcd did not start in 150 s. All times here are single runs of a debug build on a very busy machine.

- **A wrong guess.** Half of the worker's time in planning was a binary search among the dropped samples. Buckets that answer in constant time (commit cb424598) left a first launch at 92 s of CPU, against 93 s. We took them out.
- **The cause was no takedown,** since a job with none was as slow. A refill asks for the holders of 2,048 samples at a time, and each question made the clocks of all bands anew, for each of three epochs. That is quadratic.
  A refill's layouts now keep them. With 470,000 of 800,000 samples left, the relaunch had 44% after 51 s and 56 s of CPU. It now ends in 28 s and 27 s of CPU, which includes the wait for the earlier launch.

## Checks

The check of promises has a round `takedowns`. We planted a bug, by which a release asks for no look (`watch_for_takedowns` left `wanted` as it was). Seed 11 then had 227 breaches of `corpus_is_kept` in its first job, and four tests failed. Without the bug that seed was clean, and so were six more jobs with the round, among them three on a view under etcd.
The simulation got takedowns only [later](one-gate-with-a-lease.md#the-simulation).

## A master with no corpus

[A check](checks-after-the-four-rules.md) once had `corpus add` refused, after all masters had restarted on blank disks with no `--corpus`. Such a master already read changes at the record's `--manifest`.
It now writes them there too, under the same guard against empty mount points, and the command finds the job's manifest or view at that place.
That seed was then clean, run with `--skip takedowns`.
