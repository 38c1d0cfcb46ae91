"""A trainer: `_read.py OUT FIRST LAST [GATE]` reads those epochs, notes each in a file of OUT, and waits
for the file GATE."""

import hashlib
import json
import os
import sys
import time

import reshuffle

out, first, last, *gate = sys.argv[1:]
with reshuffle.connect() as worker, open(f"{out}/{os.getpid()}.jsonl", "a") as notes:
    for epoch in range(int(first), int(last) + 1):
        part = worker.epoch(epoch, timeout=float(os.environ.get("EPOCH_TIMEOUT", 60)))
        digest = hashlib.sha256(b"".join(map(bytes, part))).hexdigest()
        note = {"epoch": epoch, "members": list(part.members), "keys": list(part.keys), "digest": digest}
        print(json.dumps(note), file=notes, flush=True)
    end = time.time() + 200
    while gate and not os.path.exists(gate[0]) and time.time() < end:
        time.sleep(0.05)
