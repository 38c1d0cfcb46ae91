"""Stores takedowns that several manifests of one place have followed, for test_stored_takedowns.py to read.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_takedowns.py

writes tests/stored/VERSION-takedowns.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    corpus/       two shards of rows. One was renamed after the first manifest was made
    kept/         that manifest, now set aside; the present one, which has fewer columns; and the takedowns
    link          leads to the present manifest
    up/           the folder of `reshuffle up`, which has moved to that link, stopped in `EPOCH`
    saved.json    the former manifest's name, and the slices of that epoch
"""

import json
import shutil
import tempfile
from pathlib import Path

import reshuffle
from cluster import Cluster, output_of
from stored_state import EPOCH, keys_of, store

ROWS = 12
# One was taken down before the rename, one after it on the former manifest, and one on the present one.
ROWS_DOWN = [1, 2, 3]


def job_in(folder, run="up", *more, manifest="link", **options):
    flags = ["--job", "rows", "--manifest", folder / manifest, "--columns", "id", "--readers", 2]
    return Cluster(folder / "corpus", folder / run, 2, *flags, *more, **options)


def take_down(folder, manifest, key):
    (folder / "keys").write_text(key)
    flags = ["--keys", folder / "keys", "--corpus", folder / "corpus", "--no-wait"]
    output_of("takedown", "--manifest", folder / "first" / manifest, *flags)


def leave_manifests(folder):
    """Returns the name of the former one."""
    (corpus := folder / "corpus").mkdir()
    for name in "a", "c":
        rows = ({"id": f"{name}{row}", "text": f"row {row} of {name}"} for row in range(ROWS))
        (corpus / f"{name}.jsonl").write_text("".join(f"{json.dumps(row)}\n" for row in rows))
    index = ["index", corpus, "--manifest", folder / "first/job"]
    output_of(*index)
    take_down(folder, "job", f"a.jsonl#{ROWS_DOWN[0]}")
    (corpus / "a.jsonl").rename(corpus / "b.jsonl")
    former = Path(output_of(*index, "--columns", "id").split("give it --manifest ")[1].split()[0]).name
    take_down(folder, former, f"a.jsonl#{ROWS_DOWN[1]}")
    take_down(folder, "job", f"b.jsonl#{ROWS_DOWN[2]}")
    return former


def leave_up_folder(folder):
    program = shutil.copy(shutil.which("reshuffle"), folder)
    with job_in(folder, manifest="first/job", program=program) as job:
        job.epoch(0)
    (folder / "first").rename(folder / "kept")
    (folder / "link").symlink_to("kept/job")
    with job_in(folder, "up", "--moved-from", folder / "first/job", program=program) as job:
        return [keys_of(job.epoch(epoch)) for epoch in range(1, EPOCH + 1)][-1]


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        saved = {"former": leave_manifests(folder), "slices": leave_up_folder(folder)}
        store(folder, saved, f"{reshuffle.__version__}-takedowns", "corpus", "kept", "link", "up")


if __name__ == "__main__":
    main()
