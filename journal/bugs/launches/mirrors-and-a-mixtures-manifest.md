# Mirrors did not give way to a mixture's manifest

Found by a tester of the fixes to automatic senders.

**How it showed.** A first launch of a mixture with caches of 21 to 23 MB exited for want of room, beside a stripe of 15 MB.

**Cause.** That write was not among those for which mirrors are deleted.

**Fix.** It is now, and so is the copy of the manifest in the job's folder. A view's is not.

**Test.** None in the project. The finder's script passes, and shows the bug only within 3 MB of disk size.
