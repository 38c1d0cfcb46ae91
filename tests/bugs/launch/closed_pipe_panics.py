"""crates/cli/src/main.rs takes a reader that "has seen enough, as with `| head`" for no error. But `demo`,
`index` and `members` (after making its change) panic then, with exit code 101.

Cause: `println!` in commands/demo.rs:41, index.rs:37 and members.rs:31.
"""

import os
import subprocess

from _rig import judge


def case(site):
    site.train([site.run("a")], 0)
    codes = {}
    for line in ["demo", "index corpus", "members disk-a add w0 --credentials credentials"]:
        reader, writer = os.pipe()
        os.close(reader)
        argv = [*site.machine("a"), "reshuffle", *line.split()]
        codes[line.split()[0]] = subprocess.run(
            argv, stdout=writer, stderr=subprocess.DEVNULL, timeout=60
        ).returncode
    return 101 not in codes.values(), f"exit codes with standard output closed: {codes}"


judge(case)
