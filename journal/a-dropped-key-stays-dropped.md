# A dropped key stays dropped, and stays in the manifest

**A corrected file under its own name.** A trial let `corpus add` take other bytes in a dropped file's place. On real processes the corrected sample came in the next epoch, under the old key. A second drop of that key then exited with 0, and the sample was still served.

A drop could take the key's latest sample instead. But these two are the same commands on the same files: *drop, add, and the first drop repeated*, as by a script that applies a growing list each night; and *drop, add, and a drop of the correction*.
The guide promises that the first is harmless, and that the second takes the sample out. So one key cannot name two samples, and the trial was undone. Another name costs a `mv`.

**An added source that moves.** Its place is part of the addition, in change files that are written once. To move it takes a new kind of change and a command for it, which was not tried. A link at the old path does the same, but a bucket has none.

**Keys in the manifest.** A job's id is made from a digest of every key and hash, and checkpoints, disks and change files name that id. A manifest without one key has another digest, so it is another job's.
One that only claimed the old digest could not be checked, so a damaged key would pass. And a job that shares the file, or that is begun from it later under another `--job`, has dropped nothing and must deliver that key. So no fix is possible while a manifest may be shared.
