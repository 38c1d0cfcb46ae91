"""On a standby's machine, `corpus DIR drop` fails in a healthy job, and blames the workers.

Promise: commands take "the `--dir` of `run`, on the master's machine" (docs/monitoring.md).

Seen: under --masters 2 it exits with 1 after 10 s: "this master hears 0 of 2 workers; start the workers,
or mend the network".

Cause: `RunArgument::try_to_ask` (crates/cli/src/run_argument.rs) is led by the folder to that machine's
own master, and not to the leader.

Control: the command is run on the leader's machine.
"""

from _rig import CONTROL, ROOT, Run, cli, keys_file, main, write_files


def check():
    gone = write_files(ROOT / "data", "s", 200)[:10]
    with Run(["a", "b"], "--job", "j", "--corpus", ROOT / "data", "--readers", 4, "--masters", 2) as job:
        job.keys(0)
        machine = "a" if CONTROL else "b"
        done = cli(
            "corpus", ROOT / machine / "dir", "drop", "--keys", keys_file(gone), on=machine, must=False
        )
    return (
        done.returncode,
        f"in a healthy job, `corpus DIR drop` on machine {machine} exits with {done.returncode}: {done.stderr.strip().splitlines()[-1]}",
    )


main(check)
