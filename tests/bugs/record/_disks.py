"""Small file systems on loop devices, in a mount and network namespace of the script's own. Needs root."""

import os
import shutil
import subprocess
import sys


def isolate(*tools):
    if os.geteuid() or not all(map(shutil.which, ["unshare", "ip", *tools])):
        print(f"could not judge: it needs root, unshare, ip and {tools}")
        sys.exit(2)
    if not os.environ.get("IS_ISOLATED"):
        os.execvpe(
            "unshare",
            ["unshare", "--mount", "--net", sys.executable, *sys.argv],
            os.environ | {"IS_ISOLATED": "1"},
        )
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def mount(folder, kind, megabytes):
    image = folder.with_suffix(".image")
    folder.mkdir()
    with open(image, "wb") as file:
        file.truncate(megabytes << 20)
    subprocess.run([f"mkfs.{kind}", "-q", *["-m0", "-b4096"] * (kind == "ext4"), image], check=True)
    subprocess.run(["mount", "-o", "loop", image, folder], check=True)
    image.unlink()
    return folder


def unmount(folder):
    subprocess.run(["umount", "--lazy", folder])


def fill(folder):
    """Another program takes every free block."""
    with open(folder / "filler", "ab") as file:
        for _ in range(2):
            step = 1 << 29
            while step >= 4096:
                try:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
                except OSError:
                    step //= 2
            os.fsync(file.fileno())
    return folder / "filler"
