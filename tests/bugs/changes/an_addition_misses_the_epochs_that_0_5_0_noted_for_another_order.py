"""0.5.0 trained a job under `--order-seed`. On new machines, an addition under another order changes those epochs.

Promise: an addition changes no epoch that was trained. Cause: 0.5.0 noted them only under a hash of that order.
Control: the first launch is of this release too. Needs $OLD_0_5_0.
"""

import json
import time

from _rig import CONTROL, begin, content, end, finish, keys, launch, must, on, version, write

begin()
write({f"{folder}/{it}.bin": content(folder + str(it)) for it in range(8) for folder in "cn"})
must("index c --manifest m", **version("0.5.0"))
line = "--job j --corpus c --readers 1 --manifest m"
trainers = launch(["a"], f"{line} --order-seed 1", **version(None if CONTROL else "0.5.0"))
for epoch in range(4):
    keys(trainers, epoch)
time.sleep(1)
end(trainers)
keys(launch(["b"], line), 0)
first = json.loads(must("corpus b/disk add n=n", **on("b")))["from_epoch"]
finish(first < 4, f"the addition begins in epoch {first}")
