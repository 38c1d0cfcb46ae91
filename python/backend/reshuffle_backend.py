"""Builds one wheel that holds both the extension and the native `reshuffle` program.

Maturin packs an extension or a program, not both. The usual way round, a Python script that calls into the
extension, would put an interpreter in every node's memory.
"""

import base64
import hashlib
import json
import platform
import shlex
import stat
import subprocess
import zipfile
from pathlib import Path

import maturin
from maturin import (
    build_sdist,
    get_requires_for_build_editable,
    get_requires_for_build_sdist,
    get_requires_for_build_wheel,
    prepare_metadata_for_build_editable,
    prepare_metadata_for_build_wheel,
)

__all__ = [
    "build_editable",
    "build_sdist",
    "build_wheel",
    "get_requires_for_build_editable",
    "get_requires_for_build_sdist",
    "get_requires_for_build_wheel",
    "prepare_metadata_for_build_editable",
    "prepare_metadata_for_build_wheel",
]


def build_wheel(wheel_directory, config_settings=None, metadata_directory=None):
    return _with_program(maturin.build_wheel, wheel_directory, config_settings, metadata_directory)


def build_editable(wheel_directory, config_settings=None, metadata_directory=None):
    return _with_program(maturin.build_editable, wheel_directory, config_settings, metadata_directory)


def _with_program(build, wheel_directory, config_settings, metadata_directory):
    """Builds the program, and adds it to the wheel that `build` makes.

    Two of pip's `--config-settings` are ours. `profile=dev` picks another Cargo profile than release.
    `glibc=2.17` makes a manylinux wheel for that glibc and later ones, and needs requirements-wheel.txt.
    """
    settings = config_settings or {}
    profile = ["--profile", settings.get("profile", "release")]
    cargo, portable = ["cargo", "build"], []
    if glibc := settings.get("glibc"):
        target = f"{platform.machine()}-unknown-linux-gnu"
        cargo = ["cargo", "zigbuild", "--target", f"{target}.{glibc}"]
        portable = ["--zig", "--target", target, "--compatibility", f"manylinux_{glibc.replace('.', '_')}"]
    program = _build_program([*cargo, *profile])
    arguments = shlex.join(maturin.get_maturin_pep517_args(config_settings) + profile + portable)
    name = build(wheel_directory, {"maturin.build-args": arguments}, metadata_directory)
    _add_script(Path(wheel_directory, name), program)
    return name


def _build_program(cargo):
    command = [*cargo, "--bin", "reshuffle", "--message-format", "json-render-diagnostics"]
    try:
        output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
    except FileNotFoundError:
        raise SystemExit("building reshuffle needs Rust; install it from https://rustup.rs") from None
    [program] = filter(None, (json.loads(line).get("executable") for line in output.splitlines()))
    return Path(program)


def _add_script(wheel, program):
    with zipfile.ZipFile(wheel) as archive:
        entries = [(entry, archive.read(entry)) for entry in archive.infolist()]
    [record] = (entry for entry, _ in entries if entry.filename.endswith(".dist-info/RECORD"))

    content = program.read_bytes()
    script = zipfile.ZipInfo(record.filename.replace(".dist-info/RECORD", f".data/scripts/{program.name}"))
    script.external_attr = (stat.S_IFREG | 0o755) << 16
    digest = base64.urlsafe_b64encode(hashlib.sha256(content).digest()).rstrip(b"=").decode()
    line = f"{script.filename},sha256={digest},{len(content)}\n".encode()

    with zipfile.ZipFile(wheel, "w") as archive:
        archive.writestr(script, content, zipfile.ZIP_DEFLATED)
        for entry, data in entries:
            archive.writestr(entry, line + data if entry is record else data)
