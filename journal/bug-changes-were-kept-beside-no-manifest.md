# Changes were kept beside no manifest

**Found by** a tester of stores and of nodes that are started by hand.

**How it showed.** A replacement master had a mistyped `--manifest` URL, or lacked the share's mount. It confirmed a drop, which new machines then lacked. With the right URL and no `--corpus`, it could confirm none.

**Cause.** A master wrote beside whatever it was given. And nothing had made the folder in which it drafts an upload.

**Fix.** The first change file is written only beside a manifest that is there. A master with `--corpus` makes one at a bare path, so the command also checks: if its own machine has the manifest but not the change, nothing is confirmed.

**Still open.** A master that founds the job on new machines, without the mount, sees just what it does at a first start, where it must make the manifest. Only a sender that has the mount could tell it. That takes a new message, and has not been tried. Nor does the command notice if it lacks the mount too.
And a master with `--corpus` makes the manifest at a mistyped place. Its line is that of an operator who moves the manifest, and will give new machines the new place.

**Tests.** `test_a_drop_is_not_confirmed_if_this_machine_has_the_manifest_without_it` and the next. The two after those are expected to fail.
