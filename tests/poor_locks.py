"""Takes `flock` from a process. As a script, it runs a command whose locks all succeed and show to nobody."""

import ctypes
import os
import struct
import sys


def answering_flock(code):
    """A `preexec_fn` after which `flock` locks nothing, and gives this error number."""
    number, libc = {"x86_64": 73, "aarch64": 32}[os.uname().machine], ctypes.CDLL(None)
    load_call, if_equal, answer, with_errno, allow = 0x20, 0x15, 6, 0x50000, 0x7FFF0000
    steps = [
        (load_call, 0, 0, 0),
        (if_equal, 0, 1, number),
        (answer, 0, 0, with_errno | code),
        (answer, 0, 0, allow),
    ]
    rules = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))

    def install():
        no_new_privileges, seccomp, as_filter = 38, 22, 2
        assert libc.prctl(no_new_privileges, 1, 0, 0, 0) == 0
        assert (
            libc.prctl(seccomp, as_filter, struct.pack("HP", len(steps), ctypes.addressof(rules)), 0, 0) == 0
        )

    return install


if __name__ == "__main__":
    answering_flock(0)()
    os.execvp(sys.argv[1], sys.argv[1:])
