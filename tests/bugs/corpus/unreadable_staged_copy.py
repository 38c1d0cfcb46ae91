"""docs/corpora.md: "The folder is only a cache: a copy that is lost or damaged, even during a job, is made
again."

A copy with a bad sector (reads fail with EIO) is never made again. The sender logs "staging ... again" each
second, stages nothing, and the job waits for ever, even if it is restarted. Needs `cc`, for a shim that fails
the reads of one inode.

Cause: crates/corpus/src/reader.rs:87 calls `restore` without removing the copy, and staging/restore.rs:47
goes by its size alone.
"""

import os
import subprocess

from _rig import CONTROL, Job, command, lines, main, reshuffle, write

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *into, size_t bytes, off64_t offset) {
    struct stat file, bad;
    if (!stat(getenv("BAD_FILE"), &bad) && !fstat(fd, &file)
        && file.st_ino == bad.st_ino && file.st_dev == bad.st_dev)
        return errno = EIO, -1;
    return syscall(SYS_pread64, fd, into, bytes, offset);
}
"""


def case(root):
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-xc", "-", "-o", root / "shim.so"], input=SHIM.encode(), check=True
    )
    write(root / "corpus/a.jsonl", lines({"id": number} for number in range(200)))
    flags = ["--staging", root / "staged"]
    assert command("index", root / "corpus", *flags).returncode == 0
    if not CONTROL:
        os.link(max(root.glob("staged/**/*.*"), key=lambda path: path.stat().st_size), root / "bad")
    os.environ |= {"LD_PRELOAD": str(root / "shim.so"), "BAD_FILE": str(root / "bad")}
    with Job(root, root / "corpus", *flags) as job:
        try:
            return len(job.samples(timeout=20)) == 200, "the epoch came"
        except reshuffle.Timeout as error:
            return False, str(error).replace(str(root), "")


main(case)
