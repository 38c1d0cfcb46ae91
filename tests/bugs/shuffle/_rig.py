"""What the cases share: real jobs under `reshuffle bench` and `reshuffle run`, in a temporary folder."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = "--control" in sys.argv
HALF_WARNING = "half of uncoded"
TRAINER = (
    "import sys, reshuffle; w = reshuffle.connect(); [w.epoch(e, 300, "
    "progress=False) for e in range(int(sys.argv[1]))]"
)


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
    """The figures of the epochs after the first, and whether the job was warned of epochs over half."""
    outcome, errors = command(f"bench {flags}")
    return outcome["epochs"][1:], HALF_WARNING in errors


def worst(epochs):
    """The greatest part of uncoded delivery that an epoch cost, and that epoch."""
    return max((round(epoch["link_bytes"] / epoch["uncoded_bytes"], 3), epoch["epoch"]) for epoch in epochs)


def half_or_warned(flags):
    epochs, is_warned = bench(flags)
    cost, epoch = worst(epochs)
    return (
        cost <= 0.5 or is_warned,
        f"epoch {epoch} cost {cost} of uncoded, with {'a' if is_warned else 'no'} warning",
    )


def all_of(results):
    """Joins {name: (is_correct, seen)}."""
    return all(it[0] for it in results.values()), "; ".join(
        f"{name}: {it[1]}" for name, it in results.items()
    )


def free_ports():
    """A port that is free, as is the one below it."""
    for port in range(21000 + os.getpid() % 4000 * 2, 32000, 2):
        with contextlib.suppress(OSError), socket.socket() as one, socket.socket() as other:
            one.bind(("127.0.0.1", port))
            other.bind(("127.0.0.1", port - 1))
            return port
    raise RuntimeError("no free port")


def run(root, machines, samples, size, epochs, flags):
    """`reshuffle run` on so many machines. Returns the epochs after the first, all that was printed, and all
    that was logged.
    """
    (root / "corpus").mkdir()
    for number in range(samples):
        (root / "corpus" / str(number)).write_bytes(os.urandom(size))
    place = [
        "--machines",
        machines,
        "--head",
        "127.0.0.1",
        "--port",
        free_ports(),
        "--metrics",
        "127.0.0.1:0",
    ]
    with contextlib.ExitStack() as stack:
        runs, deadline = [], time.monotonic() + 400
        for rank in range(machines):
            out = stack.enter_context((root / f"{rank}.out").open("w"))
            argv = [
                "reshuffle",
                "run",
                "--corpus",
                root / "corpus",
                "--dir",
                root / f"d{rank}",
                "--machine-rank",
                rank,
            ]
            argv += [*place, *flags.split(), "--", sys.executable, "-c", TRAINER, epochs]
            runs.append(stack.enter_context(started(argv, stdout=out, stderr=out)))
        codes = [process.wait(max(1, deadline - time.monotonic())) for process in runs]
    printed = "".join(path.read_text() for path in root.glob("*.out"))
    if 2 in codes and "spare" in printed:
        raise Refused(printed.strip())
    assert not any(codes), printed
    logged = "".join(path.read_text() for path in root.glob("d*/*/logs/*.log"))
    return command(f"status {next(root.glob('d0/run-*'))}")[0]["epochs"][1:], printed, logged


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
