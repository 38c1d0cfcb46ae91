"""A trainer without PyTorch: _read.py 0 1 gate 2 reads those epochs, and waits for any file that is named."""

import json
import os
import sys
import time

import reshuffle

with (
    reshuffle.connect() as worker,
    open(f"{os.environ['RECORDS']}/{os.environ['RANK']}.jsonl", "a", 1) as out,
):
    for word in sys.argv[1:]:
        if word == "validate":
            part = worker.validation()
            print(json.dumps({"validated": [key for key, _ in zip(part.keys, part, strict=False)]}), file=out)
        elif word.isdigit():
            part, keys = worker.epoch(int(word)), []
            for i in range(len(part)):
                part[i]
                keys.append(part.keys[i])
                part.discard(i)
            print(json.dumps({"epoch": int(word), "worker": worker.name(), "keys": keys}), file=out)
        else:
            print(json.dumps({"at": word}), file=out)
            end = time.time() + 150
            while not os.path.exists(word) and time.time() < end:
                time.sleep(0.05)
