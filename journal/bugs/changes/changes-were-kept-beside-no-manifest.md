# Changes were kept beside no manifest

**Found by** a tester of stores and of nodes that are started by hand.

**How it showed.** A replacement master had a mistyped `--manifest` URL, or lacked the share's mount. It confirmed a drop, which new machines then lacked. With the right URL and no `--corpus`, it could confirm none.

**Cause.** A master wrote beside whatever it was given. And nothing had made the folder in which it drafts an upload.

**Fix.** The first change file is written only beside a manifest that is there. A master with `--corpus` makes one at a bare path, so the command also checks: if its own machine has the manifest but not the change, nothing is confirmed.

**A master with `--corpus` makes the manifest at a mistyped place,** and its line is that of an operator who moves the manifest. So the record now has the job's place, and reached epochs are noted only there, also by a master with no `--manifest`.
Another place counts as the job's if it has such a note, as it does after a move with the files, or under another mount of the same share. The record then follows. Otherwise no change is confirmed.
Whether the manifest was there first is no test, since it is after one restart with the same typo. Nor is a change file, which the unconfirmed drop leaves there. Asking the senders fails if one machine has both nodes, and one typo.
Under `run` and `up` the line is believed, since it is the one that new machines get. A record of 0.3.0 takes the place of its first upgraded master. The place lies behind the old fields, as the frontier does, so old records and seals stay valid.

**A master that founds the job on new machines, without the mount,** sees just what it does at a first start. To make no missing folders would not do, since a mount point exists. But new disks are empty, so no epoch begins without a sender.
One that was started by hand now reads the change files, and reads no sample while its master lacks one of their changes. `status` says why. It does not pass the changes on, since that master would keep the next one on its own disk. A master looks at the files whenever a sender comes, so a twin's change holds nothing up.

**A replacement master without the mount** has the record's very path, and a command on its machine confirmed a drop there. So a master that takes over a job which has run begins no notes beside a manifest that a node has made, and the command confirms nothing where there are none. Its error names a file by which an operator says that the place is right.

**A mount may show a change late.** NFS remembers that a name was missing. The command lists the folder first, which makes a client with default options check that again, but one with `nocto` need not, nor a mounted bucket. So it looks for 6 s before it exits with 1, and can be repeated. This is from how those work: none was at hand.

**What no node can tell.** If on all-new machines every master and sender lacks the mount, or has the same typo, all see the same bytes as at a first start, where the guide lets them make the manifest. One such sender is enough to serve an epoch. `test_new_machines_that_all_lack_the_manifests_share_miss_no_drop` showed it.

**Nor can the first upgraded master of a job of 0.3.0.** The workers' records do not say whether or where the job was pinned. So a blank master with a mistyped place sees what one does whose operator gives the job its first `--manifest`, as the upgrade asks, and that one must confirm changes. `test_a_drop_holds_though_the_first_upgraded_master_has_a_mistyped_manifest` showed it.

**Both tests pass now,** since [a missing manifest is never a first start](../../a-missing-manifest-is-never-a-first-start.md).

**Tests.** `test_a_drop_is_not_confirmed_if_this_machine_has_the_manifest_without_it` and those after it.
