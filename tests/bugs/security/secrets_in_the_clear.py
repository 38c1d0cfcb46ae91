"""docs/standby-masters.md: ETCDCTL_CACERT is "for TLS"; crates/corpus: "An error never quotes the URL, which
might hold a password", and "never holds a setting's value". Yet `--etcd HOST:PORT` with a CA sends etcd's
password over plain HTTP; and a signed URL in $RESHUFFLE_CORPUS, or a Google key put in the wrong way, is
copied whole into the error, and so into Slurm's output or the journal.

Cause: crates/shell/src/ledger/etcd/gateway.rs:40 assumes http://; cli/src/main.rs:151 keeps clap's quote;
corpus/src/source/objects/client.rs:100.
"""

import contextlib
import socket
import time

from _rig import Site, judge

SECRET = "s3cr3tW0rd"


def case():
    with Site(samples=20) as site, socket.create_server(("127.0.0.1", 0)) as etcd:
        leaks, plain = [], site.env
        site.env = plain | {
            "ETCDCTL_CACERT": str(site.keys / "master/ca.pem"),
            "ETCDCTL_USER": f"root:{SECRET}",
        }
        site.spawn(
            "m0",
            "master",
            "--dir",
            site.root / "m0",
            "--corpus",
            site.corpus,
            "--workers",
            2,
            "--listen",
            "127.0.0.1:0",
            "--metrics",
            "127.0.0.1:0",
            "--credentials",
            site.keys,
            "--etcd",
            f"127.0.0.1:{etcd.getsockname()[1]}",
        )
        etcd.settimeout(10)
        with contextlib.suppress(TimeoutError), etcd.accept()[0] as link:
            time.sleep(0.5)
            leaks += ["etcd's password on the wire"] * (SECRET.encode() in link.recv(1 << 16))

        google = {"RESHUFFLE_CORPUS": "gs://bucket/train", "GOOGLE_BASE_URL": "http://127.0.0.1:1"}
        for what, variables in {
            "a signed URL": {"RESHUFFLE_CORPUS": f"https://localhost/train.tar?signature={SECRET}"},
            "a key in place of its path": google
            | {"GOOGLE_APPLICATION_CREDENTIALS": f'{{"private_key": "{SECRET}"}}'},
            "a key that is quoted twice": google
            | {"GOOGLE_SERVICE_ACCOUNT_KEY": f'"{{\\"private_key\\": \\"{SECRET}\\"}}"'},
        }.items():
            site.env = plain | variables
            done = site.run("run", "--dir", site.root / "disk", "--", "true")
            assert done.returncode == 2, done.stderr
            leaks += [f"{what} in the error"] * (SECRET in done.stderr)
        return not leaks, "; ".join(leaks) or "no secret showed"


judge(case)
