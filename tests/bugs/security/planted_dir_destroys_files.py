"""docs/promises.md: "a bad flag, folder, name or port: one line with the cause and the remedy, and nothing is
lost". deploy/train.sbatch gives `run` the folder /tmp/reshuffle-job-$SLURM_JOB_ID, which any user can make
beforehand. `run` follows the links that he leaves there: it empties one of the victim's files, and overwrites
another. fs.protected_symlinks does not help, as the folder is not sticky. Needs root.

Cause: crates/cli/src/launch/folder.rs:41,71,103: only the default --dir has its owner checked;
folder/src/swap.rs:47 (overwrite) follows links.
"""

import subprocess

from _rig import CONTROL, OTHER_USER, Launches, judge


def case():
    with Launches() as site:
        site.root.chmod(0o755)
        tmp, home = site.root / "tmp", site.root / "home"
        tmp.mkdir()
        tmp.chmod(0o1777)
        home.mkdir(0o700)
        files = {
            home / "model.pt": b"a month of training" * 1000,
            home / "thesis.tex": b"three years of writing" * 1000,
        }
        for path, content in files.items():
            path.write_bytes(content)
        plant = (
            f"mkdir -p reshuffle-job-4711/run-0 && cd $_ && ln -s {home}/model.pt launch.lock && ln -s "
            f"{home}/thesis.tex launch.json.next"
        )
        if not CONTROL:
            subprocess.run(["bash", "-c", plant], cwd=tmp, check=True, **OTHER_USER)
        done = site.run(
            "run",
            "--corpus",
            site.corpus,
            "--dir",
            tmp / "reshuffle-job-4711",
            "--credentials",
            site.keys,
            "--port",
            site.port,
            "--metrics",
            "127.0.0.1:0",
            "--",
            "true",
        )
        sizes = ", ".join(
            f"{path.name} has {path.stat().st_size} of {len(content)} bytes"
            for path, content in files.items()
        )
        return all(
            path.read_bytes() == content for path, content in files.items()
        ), f"`run` exited with {done.returncode}; {sizes}"


judge(case)
