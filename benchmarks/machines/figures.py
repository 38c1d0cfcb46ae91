"""A run's periods and rates, and how busy each kind of machine was, which tells what set the pace."""

from collections import defaultdict
from statistics import median

from . import nodes, usage


def describe_epoch(epoch):
    rates = [
        f"{epoch[name] / 1e6:,.1f} MB {where} ({epoch[name] * 8e-9 / epoch['period_s']:.2f} Gbit/s)"
        for name, where in [("link_bytes", "on the link"), ("peer_bytes", "between workers")]
        if epoch.get(name)
    ]
    return (
        f"epoch {epoch['epoch']}, {epoch['workers']} workers: {epoch['period_s']:.2f} s, {', '.join(rates)}"
    )


def describe(args, status, lines):
    first, *later = status["epochs"] or [None]
    if not later:
        return f"{args.job}: fewer than two epochs were released"
    periods = [epoch["period_s"] for epoch in later]
    spans = {
        "the first epoch": (first["released_unix_s"] - first["period_s"], first["released_unix_s"]),
        "later epochs": (first["released_unix_s"], later[-1]["released_unix_s"]),
    }
    return "\n".join(
        [
            *(usage_table(args, lines, name, *span) for name, span in spans.items()),
            f"\n{args.job}: periods after the first epoch {' '.join(f'{it:.2f}' for it in periods)}",
            f"{args.job}: median {median(periods):.2f} s, worst {max(periods):.2f} s",
        ]
    )


def usage_table(args, lines, title, start, end):
    by_machine, by_roles = defaultdict(list), defaultdict(list)
    for line in lines:
        if line["kind"] == "usage":
            by_machine[line["machine"]].append(line)
    for machine, its_lines in by_machine.items():
        if rates := usage.rates(its_lines, start, end):
            roles = sorted({node.role for node in nodes.nodes_on(args, machine)})
            by_roles[" and ".join(roles)].append(rates)
    rows = [f"\nMachines during {title}: the median and the most"]
    for roles, machines in sorted(by_roles.items()):
        columns = {name: [rates[name] for rates in machines] for name in machines[0]}
        cells = [f"{name} {median(values):.0f}/{max(values):.0f}" for name, values in columns.items()]
        rows.append(f"  {len(machines)} of {roles}: {'; '.join(cells)}")
    return "\n".join(rows)
