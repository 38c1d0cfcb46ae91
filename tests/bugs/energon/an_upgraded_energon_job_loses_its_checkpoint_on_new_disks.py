"""Requeued on new disks with its home intact, an unnamed Energon job of 0.3.0 silently becomes another
job, and its checkpoint is refused.

Promise: "A job that began with [an excluded validation shard] goes on with its manifest"
(CHANGELOG.md). The manifest is in the cache, where 0.3.0 would find it.

Cause: with no stored job in sight, `index` (index/make.rs) checks the cached manifest again, which now
leaves the shard out, and sets the job's manifest aside with no word of that.

Control: the second launch is of 0.3.0 too. Needs $OLD_0_3_0.
"""

from _rig import *  # noqa: F403
from _tars import tar

LOOP = """
import json, os, sys
from reshuffle.torch import Dataset, EpochLoader
from torch.utils.data import DataLoader
loader = EpochLoader(DataLoader(Dataset(transform=lambda key, it: len(it), tail="drop"), batch_size=5))
if os.path.exists(sys.argv[1]):
    loader.load_state_dict(json.load(open(sys.argv[1])))
loader.set_epoch(loader.next_epoch)
for count, _ in enumerate(loader, 1):
    loader.commit(count)
json.dump(loader.state_dict(), open(sys.argv[1], "w"))
"""
top = begin()  # noqa: F405
old = {"PATH": os.environ["OLD_0_3_0"] + ":" + os.environ["PATH"]}  # noqa: F405
for number in range(5):
    write(top / f"data/s{number}.tar", tar(range(number * 20, number * 20 + 20)))  # noqa: F405
splits = b"split_parts:\n  train: [s0.tar, s1.tar, s2.tar]\n  val: [s3.tar, s4.tar]\nexclude: [s4.tar]\n"
write(top / "data/.nv-meta/split.yaml", splits)  # noqa: F405
flags = ["--corpus", top / "data", "--validation", "s[34].tar"]
for env in old, old if CONTROL else {}:  # noqa: F405
    has_state = (top / "state").exists()
    job = launch([top / "m0"], flags, [top / "state"], [env], ("-c", LOOP))  # noqa: F405
    (code,) = codes(job, 90)  # noqa: F405
    assert code == 0 or (has_state and "StateMismatch" in job[0].output), job[0].output
    if "--keep-disk" not in sys.argv:  # noqa: F405
        shutil.rmtree(top / "m0/disk")  # noqa: F405
finish(  # noqa: F405
    int(code != 0),
    "\n".join(re.findall(r".*(?:Error|Mismatch|another job).*", job[0].output)[-1:]) or f"exit {code}",  # noqa: F405
)
