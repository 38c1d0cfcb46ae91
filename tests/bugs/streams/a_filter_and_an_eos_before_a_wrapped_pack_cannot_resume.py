"""A Stream with a filter, a stage that appends EOS, and a stage that calls pack() cannot resume on other
ranks, though nothing merges.

packing.md and the changelog refuse only merged items, and say to write filter and change as two stages,
as here. 0.3.0 resumes. `_note_hidden_mergers` looks at all stages as one. Control: pack is given to the
Stream bare.
"""

import json
import pickle
from pathlib import Path

from _rig import CONTROL, begin, command, finish, write

PROGRAM = """
import sys, os, pickle, numpy as np, torch.distributed as dist, reshuffle, reshuffle.torch as rt
dist.init_process_group("gloo")
def keep(pairs): return (it for it in pairs if it[0][0] // 100 % 4 == 0)
def eos(pairs): return ((np.append(it, -1), mark) for it, mark in pairs)
def packed(pairs): yield from reshuffle.pack(8, 2)(pairs)
data = rt.Dataset(transform=lambda it: np.array(reshuffle.row(it)["t"]), tail="uneven", elastic=True)
stream = rt.Stream(data, keep, eos, reshuffle.pack(8, 2) if sys.argv[1] == "True" else packed)
resumes, seen = dist.get_world_size() > 1, []
if resumes: stream.load_state_dict(pickle.load(open("state", "rb")))
for step, batch in enumerate(stream, 1):
    seen += batch.ravel().tolist()
    stream.commit(step)
    if step == 7: break
stream.gather()
if not resumes: pickle.dump(stream.state_dict(), open("state", "wb"))
pickle.dump(seen, open(f"seen-{resumes}-{dist.get_rank()}", "wb"))
dist.destroy_process_group()
"""
begin()
write(
    {
        "t.py": PROGRAM.encode(),
        "a/x.jsonl": "".join(
            json.dumps({"t": [*range(n * 100, n * 100 + 30)]}) + "\n" for n in range(400)
        ).encode(),
    }
)
for ranks in 1, 2:
    code, said = command(
        f"run --job j --readers 2 --corpus a --dir disk -- python -m torch.distributed.run --master-addr 127.0.0.1 --nproc-per-node {ranks} t.py {CONTROL}",
        GLOO_SOCKET_IFNAME="lo",
    )
    if "may have merged" in said:
        finish(True, next(it for it in said.splitlines() if "may have merged" in it))
    assert code == 0, [it for it in said.splitlines() if "rank0" in it or "rror" in it]
seen = [it for path in Path().glob("seen-*") for it in pickle.loads(path.read_bytes()) if it >= 0]
cut = pickle.loads(Path("seen-False-0").read_bytes())[-1]
finish(
    len(seen) != len({*seen}) or cut + 1 not in seen,
    f"resumed: {len(seen)} tokens, {len({*seen})} distinct; the cut sample went on: {cut + 1 in seen}",
)
