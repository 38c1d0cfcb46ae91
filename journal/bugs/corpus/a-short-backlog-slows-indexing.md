# A server with a short backlog slows indexing

**Found by** a tester. **It is open.**

**How it showed.** 1,120 loose objects on WsgiDAV, whose backlog is five, took over a minute to index.

**Cause.** Up to 512 small objects are read at once. The server's kernel drops the connections that do not fit, and each waits twice as long after each drop.

**Tried.** Fewer requests at once, by `ulimit -n`, which allows one for every four descriptors. These are single runs on four cores of a busy machine.

| requests at once | seconds | drops |
|---|---|---|
| 8 | 8 | 33 |
| 32 | 10 | 999 |
| 128 | 34 | 2,426 |
| 512 | 25, 44 | 4,504, 5,401 |

A fixed limit of 32 would make loose objects from a distant server up to 16 times slower. A limit that adapts would have to tell a dropped connection from a slow answer, and the HTTP client shows no connections. So neither was built.

**Test,** expected to fail: `tests/test_small_servers.py`.
