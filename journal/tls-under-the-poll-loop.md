# TLS under the poll loop

**The problem.** Beyond loopback every connection must prove that it belongs to the job, the same connections carry all
payload, and nodes are placed by schedulers, so nobody knows their host names in advance.

**One certificate for all.** A certificate for each node would allow roles and revocation, but needs a signing step for every
machine that joins, and an authority's key lying about. A shared password under a handshake of our own would be our own
cryptography. So `reshuffle credentials` makes an authority, signs one certificate for a fixed name and forgets the
authority's key. rustls's stock verifiers do the rest. The price: every holder is trusted in full. [Roles came later](roles-in-certificates.md).

**Where it sits.** TLS is a stream under `Connection`, so state machines and the simulation know nothing of it, and no byte
of a stranger's reaches a parser of ours. An edge-triggered poll reports only the socket, and TLS has buffers on both sides.
So a read says `WouldBlock` only once all of them are empty, and a flush goes on until the ciphertext is out. Heartbeats would
hide a mistake here as mere slowness, so `crates/shell/tests/tls.rs` has none. With the last flush removed it stuck on
its first message.

**Saying what is wrong took more code than the handshake.** Each mismatch was going to be an endless silent retry. A TLS alert,
read as our framing, is the start of a 197 KB message; a ClientHello is the start of a long one too; and hanging up is what a
standby master does. So a node with credentials answers plain bytes with a plain refusal, and a node without answers a
ClientHello with an alert. The dialler exits with one line, but only if its credentials have never worked. Otherwise
anybody who bound a dead relay's port could stop every worker.

**What it costs.** One 32-core AMD EPYC VM, busy with other work (load average near 90), stores in tmpfs, loopback. Uncoded, so
that each of the 4.28 GB on the link passes one sender, one relay and one worker:

    TMPDIR=/dev/shm reshuffle bench --workers 8 --samples 480 --sample-size 1000000 \
        --scheme uncoded --spare 0 --epochs 10 --json [--credentials DIR]

Seconds of CPU for each GB on the link, in three interleaved runs:

| | sender | relay | workers | Gbit/s |
|---|---|---|---|---|
| no TLS | 0.93, 0.91, 1.13 | 0.44, 0.41, 0.59 | 0.73, 0.70, 0.98 | 8.2, 9.8, 7.6 |
| **TLS, reading 64 KiB ahead** | 1.16, 1.16, 1.22 | 1.00, 0.92, 1.38 | 1.07, 1.04, 1.38 | 5.8, 5.5, 3.5 |
| TLS, reading 4 KiB at a time as rustls does | 1.06, 1.29, 1.22 | 1.25, 1.52, 1.56 | 1.17, 1.48, 1.47 | 5.2, 4.3, 3.6 |
| TLS with AES-128 in place of AES-256 | 1.05, 1.28, 1.31 | 1.09, 1.24, 1.12 | 1.03, 1.28, 1.29 | 5.7, 5.1, 4.7 |

Reading ahead costs a copy and still wins. I expected AES-128 to help; it is lost in the noise, so the default stays. The relay
pays most, since it did little but copy, and under a coded scheme it encrypts a frame once for each receiver. With 500 workers
(`--samples 20000 --sample-size 8000 --epochs 3`, ring, one run each) the relay's CPU went from 1.9 to 3.2 s and its memory from 10 to
40 MB, the master's from 13 to 43 MB, and starting up from 1.3 to 1.5 s. Not tried: rustls's unbuffered interface, or kernel TLS.
The cipher and its library have [changed since](a-cheap-data-path.md).

**Can the tests fail?** Each attack in `crates/cli/tests/security/strangers.rs` is also made with the right credentials, and must
work. With the check of client certificates taken out, all four attacks succeeded and their tests failed.
