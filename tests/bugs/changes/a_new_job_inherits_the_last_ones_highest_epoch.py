"""After `--new-job` with the same name and settings, an addition begins only after the earlier job's
highest epoch. Delete `MANIFEST.reached-*` first.

Promise: an addition begins in the epoch after the last release. Cause: `Reached::of` goes by the order
and the name alone, and `--new-job` does not reset it. Control: the second job has another name.
"""

from _rig import *  # noqa: F403

begin()  # noqa: F405
write({f"{folder}/{it}.bin": content(folder + str(it)) for it in range(8) for folder in "cn"})  # noqa: F405
must("index c --manifest m")  # noqa: F405
line = "--corpus c --readers 1 --manifest m"
trainers = launch(["a"], f"--job j {line}")  # noqa: F405
keys(trainers, 0)  # noqa: F405
keys(trainers, 20)  # noqa: F405
time.sleep(1)  # noqa: F405
end(trainers)  # noqa: F405
trainers = launch(["b"], f"--job {'k' if CONTROL else 'j'} --new-job {line}")  # noqa: F405
keys(trainers, 0)  # noqa: F405
first = json.loads(command("corpus b/disk add n=n", **on("b"))[1])["from_epoch"]  # noqa: F405
finish(first > 1, f"the addition begins in epoch {first}")  # noqa: F405
