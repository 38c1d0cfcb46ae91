"""Which nodes run on a machine, and their command lines."""

import sys
from dataclasses import dataclass, field

from . import bucket, worker_log


@dataclass(frozen=True)
class Node:
    role: str
    name: str
    flags: list
    variables: dict[str, str] = field(default_factory=dict)


def master_addresses(args):
    return ",".join(f"{host}:{args.master_port}" for host in args.masters)


def security_flags(args):
    return ["--credentials", args.credentials] if args.credentials else ["--insecure"]


def host_of(args, worker):
    return args.hosts[int(worker.removeprefix("w")) % len(args.hosts)]


def nodes_on(args, machine):
    def numbers(machines):
        return [number for number, name in enumerate(machines) if name == machine]

    def store_for(number: int) -> dict[str, str]:
        if not args.stores:
            return {}
        url = f"http://{args.stores[number % len(args.stores)]}:{args.store_port}"
        return {"AWS_ENDPOINT_URL": url, "AWS_SKIP_SIGNATURE": "true"}

    corpus = ["--corpus", bucket.URL if args.stores else args.corpus]
    corpus += ["--manifest", args.manifest] if args.manifest else []
    if machine in args.stores:
        yield Node("store", "store", [args.corpus, machine, args.store_port])
    follow = ["--master", master_addresses(args)]
    for number in numbers(args.masters):
        flags = ["--dir", args.dir / f"m{number}", "--listen", f"0.0.0.0:{args.master_port}"]
        flags += ["--etcd", args.etcd] if args.etcd else []
        flags += ["--workers", args.workers, *corpus, *args.master_flags]
        yield Node("master", f"m{number}", flags, store_for(number))
    for number in numbers(args.senders):
        yield Node("sender", f"s{number}", [*follow, *corpus, *args.sender_flags], store_for(number))
    for number in numbers(args.relays):
        flags = ["--listen", f"0.0.0.0:{args.relay_port + number}", "--advertise", machine]
        yield Node("relay", f"r{number}", [*follow, *flags])
    for name in (f"w{number}" for number in range(args.workers)):
        if host_of(args, name) == machine:
            yield Node(
                "worker", name, [*follow, "--dir", args.dir / name, *worker_log.FLAGS, *args.worker_flags]
            )


def command(args, node):
    if node.role == "store":
        return [sys.executable, "-m", bucket.__name__, *node.flags]
    names = ["--job", args.job, "--name", node.name]
    return ["reshuffle", node.role, *names, *security_flags(args), *map(str, node.flags)]
