# A missing manifest is never a first start

**The problem.** A job's drops and additions lie beside its `--manifest`. A master or sender that was started by hand made the manifest wherever it was pointed. So a mistyped name, or a share that was not mounted, looked like a first start, and the job trained on dropped samples or confirmed changes where nobody would find them.
[Two](bugs/changes/changes-were-kept-beside-no-manifest.md) [rounds](bugs/changes/a-moved-manifest-had-no-note-of-epochs.md) of patches tried to tell the cases apart afterwards, with a note `MANIFEST.as-found` for a manifest that a node had made, and a test for a folder that "looks bare". Five failing tests were left, and each had a proof that no node could tell. All of the proofs assumed that a node may make the manifest.

One of those tests did not show its bug. Its neighbouring job could not start, since `up` found no manifest, and the expected failure hid that. With `reshuffle index` there first, the drop in the mount point exited with 0.

**The rule.** Only `index`, `run` and `up` make a manifest at a place that the user has named.

- A master that finds none exits. A sender indexes into its cache.
- Before each look at the change files, a master checks that the manifest is there. That also covers a share that goes away later, and a node of `up` that is restarted from `cluster.json`.
- A master with no `--manifest` reads the changes at the record's place. It does not write there, and confirms none, as before.
- Only the job's own `reached` note shows that a path is its own.
- Under `run`, `--on-disks-only` does not apply to an addition. A launch may go on without the disks that have it, and [no rule on records](bugs/changes/an-addition-rewrote-released-epochs.md) can then take such a disk back.

`Reached::is_bare` is deleted, and no `.as-found` note is written any more. A node that must index before it knows the job's digest does so in its cache, so any manifest at a named path is one that somebody chose, or has the job's digest.

## To exit, or to wait for a late mount

The systemd unit takes exit code 2 as final. After a power cut, a share may be mounted after the master starts.

| option | outcome |
|---|---|
| always exit | the first trial. A restart beside a late mount ends the job until somebody comes, also a job with no readers, which needs nothing from there |
| always wait | a typo is only a line in a log, and `init` finds no master |
| exit, unless the master's own record has that very place, or it has `--keep-trying` | chosen |

A place that is in the record is not mistyped. That master starts, and the check before each look holds it back exactly when it could miss a change, with the cause in `status`. `--keep-trying` already meant "my supervisor takes an exit as final" for the other nodes, and the sample `job.toml` sets it at the top, so installed units need no edit.

## A job that takes another order

Each name and order has its own note, so a job that has just taken another `--order-seed` has none, though its record has a release. To demand the job's own note would then refuse every change.
So a master also accepts the note of the name and order with which it found the record. It writes the new order's note at once, with 0 if need be, so that its successor finds one. `test_a_job_that_takes_another_order_confirms_changes_only_at_its_own_place` has both sides.

The first trial wrote no note at all at a path without that proof. But a first master may die before its first note. Later epochs would then go unnoted at the right place, and an addition on new machines could change them. Such a master now writes the `-away` note, which additions count and which proves nothing. A URL needs no proof, since it means the same on every machine.

A job used to write its first note just after its first release. Two tests that kill the master at that moment then failed now and then, since its successor found no proof and confirmed no change. So the note is now begun, with 0, when the job is founded or gets its first `--manifest`.

## What a tester found

- Only the command checked the job's note, so a drop that was typed on a machine without that path was confirmed in the master's mount point. The master now checks before it writes a change.
- To ignore old `.as-found` notes stopped a stored job, whose master of 0.4.0 had indexed a grown corpus at its `--manifest`. They are still read for that.
- `run` advised `reshuffle index` for a missing path, which on new machines brings dropped samples back. It now says to mount the share first. And the refusal of an addition names the manifest to copy, since a grown corpus cannot give it again.

## Not done

- **To read the record's place too, when a master has another manifest that exists.** Two jobs with one name and the same settings are parted by giving each a copy of the manifest. That look would join them again. So a copy without the files beside it is a place with no changes, and the guide says so.
- **A mistyped URL under `run` on machines that are all new** was still a first start, until [only `index` wrote a manifest](only-index-writes-a-manifest.md).
- **A job that is founded with no `--manifest` at all** is stopped only by a sender that has it and has read the change. So `missed_changes.rs` stays.

**Cost.** A new job that is started by hand needs `reshuffle index` first. Each look at a URL takes one more request.
