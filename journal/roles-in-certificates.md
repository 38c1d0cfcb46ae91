# Roles in certificates

**The problem.** Every node [held the same certificate](tls-under-the-poll-loop.md). A training machine runs other people's code, and with that
key it could remove members, or call a relay as a sender. A block brings its own hashes, so a false sender's samples passed every check.
A review found it by reading. Run against 6aa61e7, with the one certificate standing in for every role, all eight tests in
[roles.rs](../crates/cli/tests/security/roles.rs) fail: a worker's key removed `w1`, and `status` believed a sender.

**How a role is proved.**

| option | why not, or why |
|---|---|
| a certificate for each node | Would also stop one worker from using another's name. But it needs a signing step for every machine that joins, and so an authority's key that stays around. |
| an authority for each role | Works with stock verifiers, but each listener needs several roots, and must then find out which one signed. |
| senders sign their blocks | Would take relays out of the trust, at 64 bytes and a signature check a block: 11% of a 500 B sample. It would not protect the membership. |
| **one authority, and a DNS name for each role** | One command, and the authority's key is still forgotten. A node dials `master.reshuffle.invalid`, so rustls's own check of the name is the check of the role. |

**Where it is checked.** The peer's role could go to each state machine. But then the master, the relay and every later listener
would each have to remember to look, and the simulation would need credentials. Instead a dial names the role that it expects, and the shell
checks each message of a caller against [one table](../crates/wire/src/access.rs) before any machine sees it. The table has no catch-all arm,
so a new message does not compile until it has its roles. Checking only the hello would have been cheaper, and wrong: a link that had asked for
the status could go on to change the membership. The price is that the head of each message is decoded twice; payload is not touched.

**An impostor must not stop a job either.** A node exits if its very first peer has other credentials, since that is most likely its own flag.
A peer with this job's certificate for another role proves the flag right, so the node only says so and goes on looking.

**What is left.** A worker can lie about itself, and workers are whom a master restores a lost record from.
[docs/security.md](../docs/security.md#what-is-not-covered) lists that.
