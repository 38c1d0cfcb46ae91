# Any user of the machine could join a job

Found in the review of 0.1.0.

**How it showed.** Under the README's `reshuffle run`, another user joined as a sender, and the trainer read 99 forged samples of 240 with no
error. With `reshuffle worker` and `members` he made himself the only member, and was sent a corpus whose folder had mode 700.

**Cause.** Without credentials, being on loopback was the only check.

**Fix.** `crates/shell/src/security/same_user.rs` asks the kernel, by sock_diag or else from `/proc/net/tcp`, who has the other end. Every accept and
every dial goes through it, before a byte is read or written. Our own user and root pass. There are three traps:

- A socket that has been closed, or not yet accepted, has no inode, and may show user 0. So one that has left its bytes and closed is nobody's.
- A dialled connection may still wait in the listener's queue. The listener is looked up first and the connection second: if that still waits,
  its listener was alive all along, and is the one that was seen.
- gVisor lists no connection until it has been accepted, so a command that dialled was refused whenever it looked first. There our own end decides: it is
  established while the other waits, and not once the other has closed. The test plays such a kernel, after gVisor's source; none was at hand.

Multicast needed nothing: its key and digests travel on these connections. Metrics stay open, since a scraper runs as another user.
Making credentials unasked would have needed a home folder, and doubled a relay's CPU.

**Cost.** One netlink question for each accept, and two for each dial. Nodes of different users need credentials. A port that reaches loopback
only by address translation needs `--insecure`, since no socket of this machine has the other end.

**Tests.** `test_every_port_but_that_of_the_metrics_refuses_another_user`, `test_nothing_is_said_to_another_user_on_a_dead_masters_port` and
`test_a_launch_does_not_follow_another_users_head` in `tests/test_other_users.py`; the traps in `same_user.rs`.

**Cases.** `security/other_user_forges_samples`, `security/other_user_reads_corpus`.
