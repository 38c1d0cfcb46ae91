"""A master started by hand on a blank disk turns away the workers of an Energon job of 0.3.0, whose
manifest is in its cache.

Promise: "A job that began with [an excluded validation shard] goes on with its manifest"
(CHANGELOG.md).

Cause: the blank master calls `index` with has_begun=false (master/identity.rs), which checks the cached
manifest again, gets another digest, and sets the job's aside. It then tells the workers to empty their
--dir.

Control: the master keeps its disk. Needs $OLD_0_3_0.
"""

from _rig import *  # noqa: F403
from _tars import tar

top = begin()  # noqa: F405
for number in range(5):
    write(top / f"data/s{number}.tar", tar(range(number * 20, number * 20 + 20)))  # noqa: F405
splits = b"split_parts:\n  train: [s0.tar, s1.tar, s2.tar]\n  val: [s3.tar, s4.tar]\nexclude: [s4.tar]\n"
write(top / "data/.nv-meta/split.yaml", splits)  # noqa: F405
corpus, master = ["--corpus", top / "data", "--validation", "s[34].tar"], ["--master", "127.0.0.1:7400"]
for epoch, env in enumerate([{"PATH": os.environ["OLD_0_3_0"] + ":" + os.environ["PATH"]}, {}]):  # noqa: F405
    lines = [["master", "--dir", top / "m", "--members", "w0,w1", "--transport", "peers", *corpus]]
    lines += [
        ["sender", *master, *corpus],
        *(["worker", "--name", it, "--dir", top / it, *master] for it in ("w0", "w1")),
    ]
    nodes = [Process("reshuffle", *line, env=env) for line in lines]  # noqa: F405
    trainers = [
        Process("python", TRAINER, epoch, env={**env, "RESHUFFLE_SOCKET": top / it / "worker.sock"})  # noqa: F405
        for it in ("w0", "w1")
    ]
    if codes(trainers, 25) != [0, 0]:  # noqa: F405
        refusals = re.findall("the master turns away.*", nodes[0].output)  # noqa: F405
        assert epoch and refusals, nodes[0].output  # noqa: PT018
        finish(1, refusals[0])  # noqa: F405
    for node in nodes:
        node.stop()
    if not CONTROL:  # noqa: F405
        shutil.rmtree(top / "m")  # noqa: F405
finish(0, "the job goes on")  # noqa: F405
