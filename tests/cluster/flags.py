"""The command lines of a cluster's nodes. A change takes effect when the node is restarted."""

from .up import Cluster


def flag(cluster: Cluster, name: str, option: str) -> str:
    argv = cluster.nodes[name]["argv"]
    return argv[argv.index(option) + 1]


def set_flag(cluster: Cluster, name: str, option: str, value: object) -> None:
    argv = cluster.nodes[name]["argv"]
    argv[argv.index(option) + 1] = str(value)


def drop_flags(cluster: Cluster, name: str, *options: str) -> None:
    argv = cluster.nodes[name]["argv"]
    for option in options:
        del argv[argv.index(option) : argv.index(option) + 2]


def describe_copy(cluster: Cluster, name: str, copy: str, /, **flags: object) -> None:
    """Describes a node like another, for `restart` to start."""
    cluster.nodes[copy] = {**cluster.nodes[name], "argv": list(cluster.nodes[name]["argv"])}
    for option, value in {"name": copy, **flags}.items():
        set_flag(cluster, copy, f"--{option}", value)
