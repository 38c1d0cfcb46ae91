"""An etcd on the switch of the rig's own network."""

import os
import subprocess

from _rig import until

URL = "http://10.77.0.250:2379"
for name in "no_proxy", "NO_PROXY":  # etcd's JSON gateway dials its own address
    os.environ[name] = os.environ.get(name, "") + ",10.77.0.250"


def start(data="etcd"):
    process = subprocess.Popen(
        f"etcd --data-dir {data} --unsafe-no-fsync --listen-client-urls {URL},http://127.0.0.1:2379 --advertise-client-urls {URL}".split(),
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    until(
        "etcd",
        lambda: (
            subprocess.run(
                ["etcdctl", "--endpoints", "127.0.0.1:2379", "endpoint", "health"], capture_output=True
            ).returncode
            == 0
        ),
        20,
    )
    return process
