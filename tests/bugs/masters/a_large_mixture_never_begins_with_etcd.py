"""With etcd, a mixture of many text sources never begins: its settings do not fit into one request.

Promise: a job may have 64 sources (docs/recipes.md). The only size that the documents limit under etcd is
that of the list of dropped samples. A job that is impossible from its start "fails at once"
(docs/promises-in-detail.md).

Seen: 64 JSONL sources, with rows from a few bytes to 2 MB, and an etcd with default settings. `init` exits
with 0. The master then steps down and is elected again for ever, with "etcdserver: request is too large"
in its log. Trainers wait, and `status` never gives the cause.

Cause: the record's settings have one or two entries for each 6% of each source's range of sizes, 1.6 MB
here, and `parts::split` in crates/shell/src/ledger/etcd/parts.rs puts them under one key.
`DROPPED_BYTES_IN_ETCD` in crates/master/src/requests.rs leaves them only 0.24 MB, so with many dropped
samples a dozen sources would do.

Control: the same job without etcd.
"""

import os

from _nodes import CONTROL, address, command, main, status, until


def case(nodes):
    first, size, sources = nodes.root / "rows.jsonl", 9, []
    with first.open("w") as rows:
        while size < 2_000_000:
            rows.write('{"t":"' + "a" * (size - 8) + '"}\n')
            size += size // 16 + 1
    for number in range(64):
        folder = nodes.root / f"source{number}"
        folder.mkdir()
        os.link(first, folder / "rows.jsonl")
        sources += ["--source", f"s{number}={folder}"]
    at, etcd = address(), [] if CONTROL else ["--etcd", nodes.etcd()]
    nodes.master("m0", at, "--job", "j", "--workers", 1, "--readers", 2, *sources, *etcd)
    nodes.worker("w0", at, "--job", "j")
    command("init", at)

    def failures():
        return nodes.log("m0").count("request is too large")

    until(lambda: failures() >= 10 or (status(at) or {}).get("leads"), 100, "the master to index the corpus")
    if failures() < 10:
        return True, "the job was founded"
    line = next(line for line in nodes.log("m0").splitlines() if "request is too large" in line)
    return (
        False,
        f"the job is not founded, and the master has logged {failures()} times: {line.split(maxsplit=2)[2]}",
    )


main(case)
