"""What the cases share: real jobs under `reshuffle bench`, in a temporary folder."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv


class Refused(Exception):
    """The job would not start, and said why."""


@contextlib.contextmanager
def started(argv, **options):
    process = subprocess.Popen(list(map(str, argv)), start_new_session=True, text=True, **options)
    try:
        yield process
    finally:
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)
        process.wait()


def command(line):
    """The JSON that `reshuffle LINE --json` prints, and its standard error."""
    with started(
        ["reshuffle", *line.split(), "--json"], stdout=subprocess.PIPE, stderr=subprocess.PIPE
    ) as process:
        out, errors = process.communicate(timeout=400)
    if process.returncode == 2 and "--help" not in errors:
        raise Refused(errors.strip())
    assert process.returncode == 0, errors
    return json.loads(out), errors


def bench(flags):
    """The figures of the epochs."""
    return command(f"bench {flags}")[0]["epochs"]


def at_most_half(flags, skips=1):
    """Judges the epochs of a job, but for the first so many."""
    cost, epoch = max(
        (it["link_bytes"] / max(it["uncoded_bytes"], 1), it["epoch"]) for it in bench(flags)[skips:]
    )
    return cost <= 0.5, f"epoch {epoch} cost {cost:.3f} of uncoded"


def main(case):
    """Runs `case(root)`, which returns (is_correct, what was seen). `--control` leaves its trigger out."""
    try:
        with tempfile.TemporaryDirectory() as root:
            os.environ |= {"XDG_CACHE_HOME": f"{root}/cache", "TMPDIR": root}
            is_correct, seen = case(Path(root))
    except Refused as refusal:
        is_correct, seen = True, f"the job was refused: {str(refusal)[-200:]!r}"
    except BaseException as error:
        traceback.print_exc()
        print(f"could not judge: {error!r}"[:300])
        sys.exit(2)
    print(("correct: " if is_correct else "BUG: ") + seen)
    sys.exit(0 if is_correct else 1)
