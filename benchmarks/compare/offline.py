"""Keeps the rivals off the network. By default they ask clouds' metadata addresses and report their use."""

import fcntl
import os
import socket
import struct
import sys

import pytest
from tests.no_cloud import close_every_cloud

SIOCSIFFLAGS, IFF_UP = 0x8914, 1


def leave_the_network() -> None:
    """Runs this program anew in a network namespace that has only loopback, unless it is in one."""
    if [name for _, name in socket.if_nameindex()] != ["lo"] and "COMPARE_OFFLINE" not in os.environ:
        os.environ["COMPARE_OFFLINE"] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--net", sys.executable, *sys.orig_argv[1:]])
    if "COMPARE_OFFLINE" in os.environ:
        with socket.socket() as handle:
            fcntl.ioctl(handle, SIOCSIFFLAGS, struct.pack("16sH22x", b"lo", IFF_UP))


def forget_clouds(folder: os.PathLike[str]) -> None:
    """Points every default at a closed port on loopback, and gives S3 clients a key that nobody checks."""
    close_every_cloud(folder, pytest.MonkeyPatch())
    os.environ.update(
        http_proxy=os.environ["https_proxy"],
        AWS_ACCESS_KEY_ID="unchecked",
        AWS_SECRET_ACCESS_KEY="unchecked",
        LITDATA_DISABLE_VERSION_CHECK="1",
        RAY_USAGE_STATS_ENABLED="0",
    )
