"""A trainer that a test directs through `Machine.tell`.

It reads a line at a time: an epoch's number, and perhaps its members and options such as `from_step=3`,
to which it answers with what it got, or `hello`, to which it answers at once, or `exit CODE`.
"""

import json
import sys

from patience import PATIENCE_S

import reshuffle


def main() -> None:
    for line in sys.stdin:
        if line.startswith("exit"):
            sys.exit(int(line.split()[1]))
        if line.startswith("hello"):
            print("{}", flush=True)
            continue
        epoch, *words = line.split()
        members = [word for word in words if "=" not in word]
        options = {name: json.loads(value) for name, value in (it.split("=") for it in words if "=" in it)}
        part = reshuffle.connect().epoch(int(epoch), PATIENCE_S, members=members or None, **options)
        samples = [(key, bytes(sample).hex()) for key, sample in zip(part.keys, part, strict=True)]
        print(
            json.dumps({"worker": part.worker, "members": list(part.members), "samples": samples}), flush=True
        )


if __name__ == "__main__":
    main()
