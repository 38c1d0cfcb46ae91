"""Stores a job whose changes are kept beside its manifest, for test_stored_changes.py to read.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_changes.py

writes tests/stored/VERSION-changes.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    corpus/       the job's first source
    kept/         its manifest, three change files, and the manifest of the source that was added
    up/           the folder of `reshuffle up`, stopped in `EPOCH`
    saved.json    the slices of that epoch
"""

import shutil
import tempfile
from pathlib import Path

import reshuffle
from cluster import Cluster, run_reshuffle, write_corpus
from stored_state import EPOCH, keys_of, store


def job_in(folder: Path, run: str, *more: object, **options: object) -> Cluster:
    flags = ["--job", "pinned", "--readers", 4, "--manifest", folder / "kept/job"]
    return Cluster(folder / "corpus", folder / run, 2, *flags, *more, **options)


def leave_up_folder(folder: Path) -> dict[str, list[str]]:
    write_corpus(folder / "corpus", 30, sample_bytes=40)
    run_reshuffle("index", folder / "corpus", "--manifest", folder / "kept/job").check_returncode()
    with job_in(folder, "up", program=shutil.copy(shutil.which("reshuffle"), folder)) as job:

        def drop(key: str) -> None:
            (folder / "keys").write_text(key)
            job.command("corpus", "drop", "--keys", folder / "keys")

        job.epoch(0)
        drop("class3/3.bin")
        job.command("corpus", "add", "news=synthetic:samples=17,size=40")
        drop(next(key for key in job.epoch(1)["w0"].keys if key.startswith("news/")))
        return keys_of(job.epoch(EPOCH))


def main() -> None:
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        store(folder, leave_up_folder(folder), f"{reshuffle.__version__}-changes", "corpus", "kept", "up")


if __name__ == "__main__":
    main()
