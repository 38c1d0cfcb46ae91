"""docs/promises.md: "restarting any node may cost time"; docs/corpora.md: the staging folder "is only a
cache". (A known limit.)

After an update whose zstd gives other bytes, a job whose staged copies are gone cannot go on, and indexed
again it has a new id, which its checkpoints refuse. The update here is a copy of the program with one number
changed in zstd's table of levels.

Cause: the manifest hashes the compressed bytes (crates/corpus/src/staging/writer.rs:93), and the job's id
covers those hashes. If the remedy is to freeze this very encoder for good, the case is moot, and should be
dropped.
"""

import random
import shutil
import struct
from pathlib import Path

from _rig import CONTROL, Job, Refused, lines, main, reshuffle, write

LEVEL_3 = (
    14,
    14,
    15,
    2,
    4,
    0,
    2,
)  # zstd's parameters for inputs of up to 16 KB; the fifth is the shortest match


def case(root):
    program = Path(shutil.which("reshuffle")).read_bytes()
    old, new = (
        struct.pack("<7I", *LEVEL_3),
        struct.pack("<7I", *LEVEL_3[:4], 4 if CONTROL else 5, *LEVEL_3[5:]),
    )
    assert program.count(old) == 1, "zstd's table is not in the program"
    write(updated := root / "bin/reshuffle", program.replace(old, new))
    updated.chmod(0o755)

    rng = random.Random(4)
    words = [rng.randbytes(rng.randint(1, 4)).hex() for _ in range(200)]
    write(root / "corpus/a.jsonl", lines({"text": " ".join(rng.choices(words, k=300))} for _ in range(600)))

    def start(program):
        return Job(
            root, root / "corpus", "--staging", root / "staged", workers=6, dir=root / "run", program=program
        )

    with start("reshuffle") as job:
        before, job_id = job.samples(0), job.parts(0)[0].job
    shutil.rmtree(root / "staged")
    try:
        with start(updated) as job:
            return job.samples(1, timeout=20) == before and job.parts(1)[
                0
            ].job == job_id, "the job went on after the update"
    except (Refused, reshuffle.Error) as error:
        return False, "the job cannot go on: " + str(error).strip().splitlines()[-1].replace(str(root), "")[
            :300
        ]


main(case)
