# Metrics from the loop itself

Nodes are state machines on one thread with no async runtime, and a thousand workers may share a machine. They needed
`/metrics` and `/health`.

| option | why not |
|---|---|
| Counters updated throughout the state machines | Shared state inside code that the simulation replays, and a second set of books beside `status`. |
| An exporter that dials the master as `status` does | Covers only the master, and cannot tell a standby from a stuck leader. |
| A snapshot published every so often | Every node pays, scraped or not. |
| **A thread asks the loop, which answers between turns** | Chosen. No answer in three seconds is itself the health check. |

The server is `httparse` and a hundred lines, since a web framework would bring a runtime or a pool of threads into workers.
Each client gets a thread and one deadline for its whole exchange, 16 at most, so that a stalled one cannot fail a health check.

Measured on one busy 32-core AMD EPYC VM with the development build: `reshuffle up --workers 240` on 2,400 files of about
16 KB, after three epochs, reading `/proc/PID/status`.

| | threads | peak resident |
|---|---|---|
| a worker | 1 | 9,816 KiB |
| a worker with `--metrics`, after 200 scrapes | 2 | 10,308 KiB |

The master's page had 1,224 series in 61 KB, and 50 scrapes took a median of 2.0 ms and at worst 4.2 ms.

**Counters must not fall.** Summing the record's epochs looks right until epoch 2,001, when the record drops the oldest.
The endpoint folds each epoch into totals of its own once the relays can no longer add to it.

**What went wrong.** `Machine::vitals` has a default, for the sake of test machines. The wrapper that holds a master to its
etcd lease silently took that default, so an elected master served no job metrics until it passed the call on.

**Plain HTTP on loopback, TLS beyond.** Requiring the job's key on loopback too would be the simpler rule, but that key
can also change the membership, and every local health check would need it.

**Prometheus for the tests.** We found no PyPI package that ships the server. `apt-get download` with private list and cache
folders, then `dpkg-deb --extract`, gets Debian's (2.42) without installing anything or starting a service. Its test takes
8 s, which is mostly Prometheus's own delay before a first scrape.
