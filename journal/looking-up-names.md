# Looking up names

**The problem.** Every dial called `getaddrinfo` on the event loop. With a name server that is down, glibc takes 10 to 30 s to say so, and a node
that has lost its master dials every 100 ms. So one bad name in `--master`, or one relay with a bad `--advertise`, silenced every node that tried it.
[A preloaded library](../crates/test-names/src/lib.rs) makes chosen names slow, and [tests/test_slow_names.py](../tests/test_slow_names.py) hangs
at 6aa61e7.

| option | why not, or why |
|---|---|
| look up once, at start | A master or relay that comes back under its name on another machine would never be found. |
| an asynchronous DNS client | It bypasses `nsswitch.conf`, by which clusters often resolve their own names, and needs a runtime in every worker. |
| a thread for each dial | Ten threads a second, for as long as the name server hangs. And a name that takes 5 s is never reached, since a node gives a master 4. |
| **one thread for each name, and its last answer kept** | Bounded. An answer that is too late for one dial serves the next, and a job goes on while its name server is down. |

A dial waits 250 ms for a fresh answer before it uses the last, so a healthy name server always wins. A stale address is safe: the peer still
has to prove its role and its job.

**I had missed etcd.** Its client resolves on a thread of its own, so it looked fine. But the lookup counts towards the 700 ms that a connection
may take, so with a name that takes a second no master was ever elected. It now keeps last answers by the same rule.

A node still resolves its own `--listen` before it starts, since it can do nothing without that.
