"""One job on separate machines: its periods, what limits them, and a check of all that its trainers read.

Run the same command on every machine, each with its own --me, from the root of a checkout. It needs
`reshuffle` on PATH, the Python package, numpy, and the same credentials everywhere. Flags that are not listed
here go to the master, such as --transport, --rate and --evict-after.

    python -m benchmarks.machines --me "$(hostname)" --job first-try --dir /scratch --observer a \\
        --masters a --senders b,c --hosts d,e,f --corpus synthetic:samples=3000,size=1000000 --transport peers

Every machine keeps a record and sends it to the observer, which prints a table of where the time went,
and the checker's verdict. The table is fullest with --checksums and --bare-s 10.
Any other machine may be cut off, lose power or be destroyed meanwhile. To bring one back, run its command
again. The run ends after --epochs, or when the observer gets SIGTERM or SIGINT.
"""

import argparse
import shlex
import socket
import sys
import threading
from pathlib import Path

from . import machine, observer


def parse_args():
    parser = argparse.ArgumentParser(
        "python -m benchmarks.machines",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )
    parser.add_argument("--me", default=socket.gethostname(), help="this machine, as the lists name it")
    parser.add_argument("--job", required=True, help="a name that no earlier run had")
    parser.add_argument("--dir", required=True, type=Path, help="holds a folder for the job while it runs")
    parser.add_argument("--corpus", required=True)
    parser.add_argument(
        "--manifest", help="made beforehand by `reshuffle index`, and the same path everywhere"
    )
    # These two are off, as in the program, since each must be set up first. Give them to measure a job with
    # TLS (a period of 7.2 s against 6.8 under peers: a cost, and no gain) or with standbys (a takeover in 3.0
    # to 3.5 s, on one machine). See journal/on-real-machines.md and journal/electing-through-etcd.md.
    parser.add_argument("--credentials", help="[default: no TLS]")
    parser.add_argument("--etcd", metavar="URLS", help="one that is already running; several masters need it")
    for role, port in [
        ("observer", 7300),
        ("master", 7400),
        ("relay", 8400),
        ("store", 9000),
        ("bare", 9400),
    ]:
        parser.add_argument(f"--{role}-port", type=int, default=port, metavar="PORT")

    roles = parser.add_argument_group(
        "machines", "One that is named twice runs two senders, relays or workers."
    )
    roles.add_argument("--observer", required=True, metavar="MACHINE")
    for role in ("masters", "senders", "relays", "hosts"):
        names = {"metavar": "MACHINES", "type": lambda text: text.split(","), "default": []}
        roles.add_argument(f"--{role}", required=role != "relays", **names)
    roles.add_argument("--stores", help="they serve the synthetic corpus as a bucket: see bucket.py", **names)
    roles.add_argument("--workers", type=int, help="in all; they are dealt to the hosts [default: one each]")
    for role in ("sender", "worker"):
        roles.add_argument(f"--{role}-flags", metavar="'FLAGS'", type=shlex.split, default=[])

    run = parser.add_argument_group("run")
    run.add_argument("--epochs", type=int, default=5, help="with the first, which takes a whole pass")
    run.add_argument(
        "--train-s",
        type=float,
        help="trainers read every epoch, over at least this long, and outlast faults"
        " [default: they ask for the next at once, and read only the last]",
    )
    # Lets the next epoch arrive during training; no gain on separate machines is recorded. Off, since by
    # default nobody trains. Turn it on with --train-s. See journal/no-gap-by-default.md.
    run.add_argument("--discard", action="store_true", help="they discard each sample once it is read")
    # Keeps the job at its size through faults; the gain was not measured. Off, since the product leaves that
    # to an operator. Turn it on if faults outlast --evict-after. See journal/on-real-machines.md.
    run.add_argument("--readmit", action="store_true", help="add an evicted worker again once it is back")
    run.add_argument(
        "--checksums",
        action="store_true",
        help="record a checksum for each slice, and no keys: for a large synthetic corpus."
        " Trainers read every epoch, and no machine may be lost",
    )
    run.add_argument(
        "--replace-after-s",
        type=float,
        help="with --checksums: replace a worker by an empty one in each epoch, so long after it could ask",
    )
    # Gives the table the hardware's limit. Off, since it adds three times its length to a run, needs
    # blake3 and opens a port on each machine. Turn it on when timing. See journal/where-the-time-goes.md.
    run.add_argument("--bare-s", type=float, help="first time the bare network for so long, and the disks")
    run.add_argument("--patience-s", type=float, default=900, help="an epoch that takes longer ends the run")
    run.add_argument("--skew-s", type=float, default=0.1, help="how far the machines' clocks may differ")

    args, master_flags = parser.parse_known_args()
    if args.replace_after_s is not None and not args.checksums:
        parser.error("--replace-after-s needs --checksums")
    args.master_flags = master_flags
    args.workers = args.workers or len(args.hosts)
    args.dir = args.dir.absolute() / args.job
    args.machines = {*args.masters, *args.senders, *args.relays, *args.hosts, *args.stores}
    return args


def main():
    args = parse_args()
    if args.me != args.observer:
        return machine.run(args) if args.me in args.machines else 0
    if args.me in args.machines:
        threading.Thread(target=machine.run, args=[args]).start()
    return observer.run(args)


if __name__ == "__main__":
    sys.exit(main())
