# The test's disk hung up, once

**The cause was not found.** In one whole run of the tests, at a load of 130 on 32 cores, the drill `blackout_during_a_jump`
failed. Eight workers had just been restarted, and the preloaded disk aborted one: "does not answer: Broken pipe". So its
write, just after `connect`, met a closed peer. `tests/faults/power.py` printed no traceback.

One guess is a stray `close` of a reused descriptor, in the long-lived pytest process or in the worker. `socketserver` would
swallow that in `accept`. Such a `close` should far more often hit a free number, and fail with `EBADF`. What was tried:

- `strace -f -e trace=close -e status=failed` over the drill with each transport, and over the tests of the client, the dataset,
  the loader, the checks of reads, the disk, Ray, the frameworks, formats, stores and image folders, with all their child
  processes: no `EBADF`. Other tests were not traced, or only in part; strace gave up on some, with an error of its own.
- Reading each `os.close` and `from_raw_fd` of ours: none closes twice. Our dependencies were not read.
- 186,000 syncs against a bare `Disks`, and 49,000 from eight processes that pause between `connect` and the write: none failed.

## What changed

If the write fails with `EPIPE`, the test cannot have acted on the request. The library now says so on stderr and sends it
again, three times at most. Every other failure aborts as before: a refused connection, `EBADF`, or a hang-up after the write.
No limit, timing, workload or seed changed. `tests/test_power.py` shows the resends and their bound (with strace, so in
`make test-root`), and that a request that was heard is never sent again.

If the same cause drops a connection *after* the write, a drill will still fail, with "Connection reset by peer". That, or
"asking again" in a log, is the next clue.
