# `--replace` started beside a launch of another version

**Found by** a reader of [the fix for a folder in use](replace-did-not-name-a-version.md).

**How it showed.** An elastic launch of 0.3.0 lost one of its three machines. That one and a new one were launched with this release and `--replace`. They began at once, and the other two ran on.

**Cause.** The old master's answer, that it has another version, counted as silence. `--replace` goes ahead of a silent launch, and asks it to end once it is in reach, which this one could not obey.

**Fix.** That answer is a reply of its own. `run` waits, names both versions, and goes ahead once that launch has ended.
The answer names no job, so it counts only where silence would: not if the machines know that the earlier launch cannot go on, or both share an etcd.

**Test.** `test_in_a_free_folder_replace_waits_for_a_launch_of_another_version_until_it_ends`. The case above was also run with the real 0.3.0, before and after.
