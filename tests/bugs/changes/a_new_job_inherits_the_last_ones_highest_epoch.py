"""After `--new-job` with the same name and settings, an addition begins only after the earlier job's
highest epoch. Delete `MANIFEST.reached-*` first.

Promise: an addition begins in the epoch after the last release. Cause: `Reached::of` goes by the order
and the name alone, and `--new-job` does not reset it. Control: the second job has another name.
"""

import json
import time

from _rig import CONTROL, begin, command, content, end, finish, keys, launch, must, on, write

begin()
write({f"{folder}/{it}.bin": content(folder + str(it)) for it in range(8) for folder in "cn"})
must("index c --manifest m")
line = "--corpus c --readers 1 --manifest m"
trainers = launch(["a"], f"--job j {line}")
keys(trainers, 0)
keys(trainers, 20)
time.sleep(1)
end(trainers)
trainers = launch(["b"], f"--job {'k' if CONTROL else 'j'} --new-job {line}")
keys(trainers, 0)
first = json.loads(command("corpus b/disk add n=n", **on("b"))[1])["from_epoch"]
finish(first > 1, f"the addition begins in epoch {first}")
