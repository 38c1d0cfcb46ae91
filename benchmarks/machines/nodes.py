"""Which nodes run on a machine, and their command lines."""

from dataclasses import dataclass

from . import worker_log


@dataclass(frozen=True)
class Node:
    role: str
    name: str
    flags: list


def master_addresses(args):
    return ",".join(f"{host}:{args.master_port}" for host in args.masters)


def security_flags(args):
    return ["--credentials", args.credentials] if args.credentials else ["--insecure"]


def host_of(args, worker):
    return args.hosts[int(worker.removeprefix("w")) % len(args.hosts)]


def nodes_on(args, machine):
    def numbers(machines):
        return [number for number, name in enumerate(machines) if name == machine]

    corpus = ["--corpus", args.corpus, *(["--manifest", args.manifest] if args.manifest else [])]
    follow = ["--master", master_addresses(args)]
    for number in numbers(args.masters):
        flags = ["--dir", args.dir / f"m{number}", "--listen", f"0.0.0.0:{args.master_port}"]
        flags += ["--etcd", args.etcd] if args.etcd else []
        yield Node("master", f"m{number}", [*flags, "--workers", args.workers, *corpus, *args.master_flags])
    for number in numbers(args.senders):
        yield Node("sender", f"s{number}", [*follow, *corpus, *args.sender_flags])
    for number in numbers(args.relays):
        flags = ["--listen", f"0.0.0.0:{args.relay_port + number}", "--advertise", machine]
        yield Node("relay", f"r{number}", [*follow, *flags])
    for name in (f"w{number}" for number in range(args.workers)):
        if host_of(args, name) == machine:
            yield Node(
                "worker", name, [*follow, "--dir", args.dir / name, *worker_log.FLAGS, *args.worker_flags]
            )


def command(args, node):
    names = ["--job", args.job, "--name", node.name]
    return ["reshuffle", node.role, *names, *security_flags(args), *map(str, node.flags)]
