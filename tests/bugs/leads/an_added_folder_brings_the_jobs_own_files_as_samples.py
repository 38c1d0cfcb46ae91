"""`corpus add` takes a folder that holds the job's manifest, which becomes training data, with its change
files.

Promise: the slices are the corpus's samples (docs/promises.md). A first source that holds the manifest is
refused, since that "would lie inside the corpus".

Seen: the command exits with 0, and the next epoch has job.manifest, its lock and its change-1 as samples.

Cause: `Args::add` (crates/cli/src/commands/corpus.rs) never holds the new place against the job's pinned
manifest by `refuse_path_inside`.

Control: the manifest lies outside the folder.
"""

from _rig import CONTROL, ROOT, Run, main, need, pinned, write_files


def check():
    write_files(ROOT / "data", "s", 100), write_files(ROOT / "shared", "n", 20)
    manifest = pinned(ROOT / "data", "job.manifest" if CONTROL else "shared/job.manifest")
    with Run(["a"], "--job", "j", "--corpus", ROOT / "data", "--readers", 4, "--manifest", manifest) as job:
        job.drop(job.keys(0)[:4])
        added = job.corpus("add", f"news={ROOT}/shared", must=False)
        print(added.stderr)
        if added.returncode:
            need(not CONTROL, added.stderr)
            return False, "the addition was refused"
        strays = sorted(key for key in job.keys(1) if not key.endswith(".bin"))
    return strays, f"these samples of epoch 1 are no data: {strays}"


main(check)
