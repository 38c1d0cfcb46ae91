"""Runs a command, and prints how many cores each kind of thread ran on, and waited for, in its last seconds."""

import collections
import glob
import subprocess
import sys
import time


def family(pid):
    yield pid
    for path in glob.glob(f"/proc/{pid}/task/*/children"):
        for child in open(path).read().split():
            yield from family(child)


def look(root):
    found = {}
    for pid in family(root):
        words = open(f"/proc/{pid}/cmdline").read().split("\0")
        name = words[words.index("--name") + 1] if "--name" in words else "top"
        name = "w*" if name[0] == "w" and name != "w0" else name
        for task in glob.glob(f"/proc/{pid}/task/*"):
            kind = "loop" if task.endswith(f"/{pid}") else open(f"{task}/comm").read().strip()[:6]
            found[f"{name}:{kind}", task] = [int(it) / 1e9 for it in open(f"{task}/schedstat").read().split()[:2]]
    return found


process, looks = subprocess.Popen(sys.argv[2:]), []
while process.poll() is None:
    time.sleep(0.2)
    try:
        looks.append((time.monotonic(), look(process.pid)))
    except OSError:
        pass
looks = [it for it in looks if any(kind == "w0:disk" for kind, _ in it[1])][:-4]
end, last = looks[-1]
start, first = min(looks, key=lambda it: abs(end - float(sys.argv[1]) - it[0]))
ran, waited = collections.Counter(), collections.Counter()
for key, (run, wait) in last.items():
    ran[key[0]] += (run - first.get(key, [0, 0])[0]) / (end - start)
    waited[key[0]] += (wait - first.get(key, [0, 0])[1]) / (end - start)
print(f"all {sum(ran.values()):.1f}", *(f"{kind} {run:.2f}+{waited[kind]:.2f}" for kind, run in ran.most_common(10)))
