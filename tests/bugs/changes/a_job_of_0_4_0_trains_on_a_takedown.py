"""A job that still runs 0.4.0 trains on samples that a later release has taken down from its manifest.

Promise: no later launch on that manifest trains on them. Cause: that release reads no takedown's file.
Control: the job runs this release. Needs $OLD_0_4_0.
"""

from _rig import CONTROL, begin, content, end, finish, keys, launch, must, version, write

begin()
write({f"c/{it}.bin": content(str(it)) for it in range(8)} | {"keys": b"3.bin"})
must("index c --manifest m", **version("0.4.0"))
must("takedown --manifest m --keys keys --no-wait")
trainers = launch(
    ["a"], "--job j --corpus c --readers 1 --manifest m", **version(None if CONTROL else "0.4.0")
)
got = keys(trainers, 0)
end(trainers)
finish("3.bin" in got, f"epoch 0 has {got}")
