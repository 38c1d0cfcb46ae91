"""Trains slowly, and saves its position in the shared file `checkpoint` after each sample. Rank 0 saves."""

import json
import os
import time
from pathlib import Path

import reshuffle

path, me = Path("checkpoint"), os.environ["WHO"]
at = json.loads(path.read_text()) if path.exists() else {"at": [0, 0]}
with reshuffle.connect() as worker:
    for epoch in range(at["at"][0], 2):
        part = worker.epoch(epoch)
        for i in range(at["at"][1] if epoch == at["at"][0] else 0, len(part)):
            part[i]
            time.sleep(float(os.environ["STEP_S"]))
            if os.environ["RESHUFFLE_MACHINE_RANK"] == "0":
                Path(me).write_text(json.dumps({"by": me, "at": [epoch, i + 1]}))
                Path(me).replace(path)
