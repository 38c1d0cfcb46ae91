"""docs/security.md closes samples to other users, and says that what has "your usual file modes" holds "keys
and hashes, and no samples".

But a staged copy of the whole corpus gets mode 644 in folders of 755, whatever the corpus's own modes or
keys: under `--staging /nvme/staged` (docs/run.md), in `up`'s --dir, and in /var/cache/reshuffle under
deploy/systemd, which otherwise admits only the group. Needs root.

Cause: crates/corpus/src/staging/writer.rs:43 and progress.rs:95 create with the umask; only
commands/worker.rs:57 narrows that.
"""

import os
import secrets
import subprocess

from _rig import OTHER_USER, Site, judge


def case():
    os.umask(0o022)
    with Site(samples=0) as site:
        site.root.chmod(0o755)
        site.corpus.chmod(0o700)
        (site.corpus / "rows.jsonl").write_text(
            "".join(f'{{"text": "{secrets.token_hex(100)}"}}\n' for _ in range(200))
        )
        site.run(
            "run",
            "--corpus",
            site.corpus,
            "--dir",
            site.root / "disk",
            "--staging",
            site.root / "staged",
            "--credentials",
            site.keys,
            "--metrics",
            "127.0.0.1:0",
            "--",
            "true",
        ).check_returncode()
        copies = [
            path
            for path in (site.root / "staged").rglob("*")
            if path.is_file() and path.stat().st_size > 10_000
        ]
        assert copies, "nothing was staged"
        read = [
            len(subprocess.run(["cat", path], capture_output=True, cwd="/", **OTHER_USER).stdout)
            for path in copies
        ]
        return (
            not any(read),
            f"another user read {sum(read)} of the {sum(path.stat().st_size for path in copies)} staged "
            "bytes of a corpus with mode 700",
        )


judge(case)
