"""A whole job in a temporary folder, for one process that has no launcher."""

import os
import secrets
import subprocess
import tempfile
import threading
import weakref
from collections import deque
from collections.abc import Sequence
from typing import IO, Any, cast

from reshuffle._corpus_flags import Corpus, Place, corpus_words, is_url
from reshuffle._launch import LINES_IN_AN_ERROR, installed_program, show_log_line
from reshuffle.errors import Error

# A shell outlives this process however that ends. It makes the folder, so that none is ever without a keeper.
# Once its input is closed, it kills the job and deletes the folder. Its arguments are the folder, any
# manifest to copy, the ending of its view's name if there is one, and the job's command.
#
# The job has nothing to save, and a starting process can lose any signal but KILL. The kernel kills the nodes
# with `up`, but one of them may still finish making a file, so the deletion gets a second try.
KEEPER = """
trap : HUP INT PIPE TERM
folder=$1 manifest=$2 view=$3
shift 3
copy() { cp -- "$manifest$1" "$folder/manifest$1"; }
link() { ln -s -- "$manifest" "$folder/manifest.original"; }
mkdir -m 700 -- "$folder" || exit
if [ -z "$manifest" ] || { copy "" && link && { [ -z "$view" ] || copy "$view"; }; }; then
    "$@" </dev/null &
    exec >/dev/null 2>&1
    read -r _
    kill -KILL $!
    wait $!
fi
rm -rf -- "$folder" || { sleep 1; rm -rf -- "$folder"; }
"""
# These flags name something that another job may use, or have no meaning for a job of one process.
REFUSED_FLAGS = (
    "--config",
    "--credentials",
    "--dir",
    "--etcd",
    "--insecure",
    "--masters",
    "--metrics",
    "--port",
    "--staging",
    "--workers",
)
LOOK_EVERY_S = 0.01

_keepers: "weakref.WeakSet[subprocess.Popen[bytes]]" = weakref.WeakSet()


class PrivateJob:
    """A job with one worker, which lasts until this object is collected or its process ends.

    It runs under `reshuffle up`, which takes free ports and reads no launcher's variables. It has a cache of
    its own and a copy of any manifest, and takes no settings from the environment.
    """

    def __init__(self, corpus: Corpus | None, flags: Sequence[Place]) -> None:
        words, manifest, view = _checked(flags)
        folder = os.path.join(tempfile.gettempdir(), f"reshuffle-private-{secrets.token_hex(6)}")
        command = [installed_program(), "up", "--flags-only", "--unattended", f"--dir={folder}/job"]
        command += ["--workers=1", *corpus_words(corpus), *words]
        if manifest is not None:
            os.stat(manifest)  # raises the usual error if there is none
            os.stat(manifest + view)
            # The job gets a copy, since it writes notes beside its manifest. A link leads to the takedowns.
            manifest = os.path.join(os.getcwd(), manifest)
            command.append(f"--manifest={folder}/manifest")
        environment = {name: it for name, it in os.environ.items() if not name.startswith("RESHUFFLE_")}
        keeper = subprocess.Popen(
            ["/bin/sh", "-c", KEEPER, "reshuffle-private-job", folder, manifest or "", view, *command],
            env=environment | {"XDG_CACHE_HOME": os.path.join(folder, "cache")},
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            bufsize=0,
            start_new_session=True,
        )
        _keepers.add(keeper)
        self.stop = weakref.finalize(self, _stop, keeper, os.getpid())
        self.socket = os.path.join(folder, "job", "workers", "w0", "worker.sock")
        try:
            self._await_worker(cast(IO[bytes], keeper.stdout))
        except BaseException:
            self.stop()
            raise

    def _await_worker(self, output: IO[bytes]) -> None:
        last_lines: deque[str] = deque(maxlen=LINES_IN_AN_ERROR)
        log = threading.Thread(target=_pass_on, args=(output, last_lines), daemon=True)
        log.start()
        while not os.path.exists(self.socket):
            log.join(LOOK_EVERY_S)
            if not log.is_alive():
                raise Error(f"the private job did not start:\n{''.join(last_lines)}".strip())

    def __deepcopy__(self, _memo: object) -> "PrivateJob":
        return self

    def __reduce__(self) -> tuple[Any, ...]:
        """A loader process uses the job's socket, and does not keep the job alive."""
        return object, ()


def _checked(flags: Sequence[Place]) -> tuple[list[str], str | None, str]:
    """The words to pass on, the value of `--manifest`, which is not among them, and what the path of any view
    adds to that.
    """
    if isinstance(flags, str):
        raise TypeError('flags is a list of words, such as ["--readers", "8"]')
    words: list[str] = []
    taken: dict[str, str] = {}
    given = map(str, flags)
    for word in given:
        flag, has_value, value = word.partition("=")
        if flag in REFUSED_FLAGS:
            raise ValueError(f"a private job shares nothing with other jobs, so it takes no {flag}")
        if flag in ("--manifest", "--transport", "--view"):
            taken[flag] = value if has_value else next(given, "")
        else:
            words.append(word)
    # The default is that of `reshuffle run`, so that the same flags give the same global batches.
    if (transport := taken.get("--transport", "peers")) == "multicast":
        raise ValueError("a private job stays on this machine, so it takes no --transport multicast")
    if is_url(taken.get("--manifest", "")):
        raise ValueError(
            "a private job works on a copy of its --manifest; download it with the files beside it, "
            "which have its takedowns, and give its path"
        )
    view = taken.get("--view")
    words = [f"--transport={transport}", *words, *([] if view is None else [f"--view={view}"])]
    return words, taken.get("--manifest"), f".view-{view}" if view else ""


def _pass_on(output: IO[bytes], last_lines: deque[str]) -> None:
    """Shows the job's progress and warnings, without the hints that `up` gives to an operator."""
    with output:
        for raw in output:
            line = raw.decode(errors="replace")
            last_lines.append(line)
            if not line.startswith(("trainers connect to", "/metrics")):
                show_log_line(line)


def _stop(keeper: "subprocess.Popen[bytes]", owner: int) -> None:
    cast(IO[bytes], keeper.stdin).close()
    if os.getpid() == owner:
        keeper.wait()


def _leave_jobs_to_the_parent() -> None:
    """A forked process that kept a keeper's input open would keep its job alive."""
    for keeper in list(_keepers):
        cast(IO[bytes], keeper.stdin).close()
        keeper.returncode = 0


os.register_at_fork(after_in_child=_leave_jobs_to_the_parent)
