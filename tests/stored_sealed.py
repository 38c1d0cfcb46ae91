"""Stores jobs with credentials, for test_stored_sealed.py to check their seals under every later version.

    make develop && PATH="$PWD/target/venv/bin:$PATH" python tests/stored_sealed.py

writes tests/stored/VERSION-sealed.tar.gz. Run it whenever stored_state.py is run. The archive holds:

    corpus/       the samples
    keys/         credentials that were made for this archive, and guard nothing
    plain/        the folder of `reshuffle up` for a job without readers, which has used etcd
    readers/      likewise for one with readers, which has changed its corpus and gone back an epoch
    kept/         the manifest and the change files of the latter
    saved.json    for each job, its slices of `EPOCH` and its keys in etcd

Each job has evicted w3, and then an operator has removed w4.
"""

import shutil
import tempfile
from pathlib import Path

import reshuffle
from cluster import Cluster, run_reshuffle, wait_until, write_corpus
from etcd_server import Etcd
from stored_state import EPOCH, keys_of, store

JOBS = ["plain", "readers"]
MEMBERS = ["w0", "w1", "w2"]


def job_in(folder, kind, *flags, **options):
    readers = ["--readers", 6, "--manifest", folder / "kept/job"] if kind == "readers" else []
    flags = ["--job", kind, "--credentials", folder / "keys", *readers, *flags]
    return Cluster(folder / "corpus", folder / kind, 5, *flags, **options)


def ask(job, verb, *arguments):
    return job.command(verb, *arguments, "--credentials", job.run.parent / "keys")


def leave_up_folder(folder, kind):
    etcd, program = Etcd(folder / f"etcd-{kind}"), shutil.copy(shutil.which("reshuffle"), folder)
    try:
        with job_in(folder, kind, "--etcd", etcd.url, "--evict-after", "3s", program=program) as job:
            job.epoch(0)
            if kind == "readers":
                (folder / "dropped").write_text("class3/3.bin")
                ask(job, "corpus", "drop", "--keys", folder / "dropped")
                ask(job, "corpus", "add", "news=synthetic:samples=17,size=40")
            job.kill("w3")
            wait_until(lambda: '"evicted":["w3"]' in ask(job, "status", "--json"), "w3 is evicted")
            ask(job, "members", "remove", "w4")
            job.epoch(EPOCH + 2, MEMBERS)
            slices = keys_of(job.epoch(EPOCH, MEMBERS))
        keys = [key for key in etcd.list_keys() if "/record/" in key]
        return {"slices": slices, "etcd": {key: etcd.value(key) for key in keys}}
    finally:
        etcd.kill()


def main():
    with tempfile.TemporaryDirectory() as temporary:
        folder = Path(temporary)
        write_corpus(folder / "corpus", 30, sample_bytes=40)
        run_reshuffle("credentials", folder / "keys").check_returncode()
        run_reshuffle("index", folder / "corpus", "--manifest", folder / "kept/job").check_returncode()
        saved = {kind: leave_up_folder(folder, kind) for kind in JOBS}
        store(folder, saved, f"{reshuffle.__version__}-sealed", "corpus", "keys", "kept", *JOBS)


if __name__ == "__main__":
    main()
