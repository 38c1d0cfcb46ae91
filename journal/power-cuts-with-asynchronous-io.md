# Power cuts with asynchronous and direct I/O

**The problem.** The tests' disk refused `io_setup`, so that no write could pass it unseen. A worker then falls back to `pread`. So no power-cut test ran the asynchronous read-back
that ships, as a review of 0.4.0 found. The next change wants direct, asynchronous writes, and could not have been tested at all.

## What the model needed

The real files stand for all that is volatile, and a sync copies them. So a direct `pwrite` was already right: it is lost or torn unless a sync began after it. That lacked only tests.

An asynchronous write is harder. A sync covers only writes that had *completed* when it began. On a quick disk the kernel has nearly always finished by then,
so a program that syncs too early would pass every test.

| option | verdict |
|---|---|
| Allow the calls, and change nothing else | It hides the early sync, and injected errors and a full disk would miss these writes |
| Imitate the calls in the library, and make each write when its completion is taken | The early sync shows. But the kernel never sees the request, so a wrong alignment or layout would pass. And a write in flight could never reach the disk, or be torn |
| **Pass each request to the kernel, and remember it until its completion is taken** | Chosen. A sync names the ranges in flight, and the test keeps their old durable bytes. A cut then treats them like any unsynced write |

Only the last was built. A write that is to fail is submitted with no bytes, and its completion is given the errno, which is where a program would meet a real one.
Each read that has brought bytes is reported to the test, which may count it, hold it or fail it.

The C library has no functions for these calls, so the library replaces `syscall` itself. Locks wait through that function too, so its lookup takes none.
The seccomp filter lets `io_submit` and `io_getevents` through only with a mark in an unused argument. A program that goes around the library dies of SIGSYS, as does one that asks for
an asynchronous sync or `RWF_DSYNC`. io_uring is still refused in that way.

## A wrong guess

The first job that was to show the read-back had two workers and the default spare. It made no asynchronous read in 20 epochs: each disk held the whole corpus, so nothing was written after the first,
and a worker reads asynchronously only while it has unsynced writes. Four workers with a spare of 1 do. That test holds the first such read, cuts the power, and checks the epochs that follow.
Reads under 256 KiB are never asynchronous, so fault tests with small samples may still make none.

## Limits

- If a range is written, not synced, and then written again asynchronously, a sync meanwhile keeps the oldest bytes. A real disk would have one of the two newer ones.
- A completion that is taken by `io_pgetevents`, or from the ring in memory, is not seen. Its write then never becomes durable, so a test fails instead of passing wrongly.
