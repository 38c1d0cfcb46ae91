# Waiting instead of exiting

## The problem

Three faults pass only when somebody acts, and the first version met them badly. A worker whose slice outgrew `--disk` exited.
Workers tend to have equal disks, so one eviction could end them all, with the exit code that tells a supervisor not to restart.
A sender that met a changed file exited, and `up` took 240 healthy workers down with it. And a node planned whatever job its
master described, up to four billion samples.

The rule now: **a job that is impossible from its start fails at once; one that becomes impossible waits and says why.** The start
lasts until the first release or change of membership. All such causes end in one field of the status, `next.blocked`, from which
`up` prints, `bench` fails and Prometheus alerts.

## A slice that outgrows the disk

| option | verdict |
|---|---|
| refuse `members remove` | An operator who replaces a machine removes before adding. |
| the master sets no goal | It knows only the mean slice, and with uneven sizes one worker's may be too big in epoch 57 alone. |
| the worker aims as usual, and never gets ready | Aiming frees the old layout, and then it fetches samples for which it has no room, for ever. |
| **the worker aims at what it holds** | Chosen. It wants nothing, frees nothing and holds nobody's stream back. |

An eviction that would lead here is not made. The job waits either way, but while the lost worker is still a member its return is
enough. The master judges by the mean slice, with no margin, since erring on either side ends in the same wait.

The simulation used to excuse any exit of a worker whose slice did not fit. Now it excuses that only before the first release, and
its operator gives more disk only to a worker that reports being blocked, and whose slice really does not fit.

## A changed file

Treating it as one more passing error, to be retried every second, fails on paper with two senders. The master moves a struggling
sender's segments to the other. The first then has nothing to retry, and reports itself well, so when the second fails the
segments move back: and each time their first parts cross the link again. Skipping the sample and leaving it to the workers' fetches
is tidy for one file, but an unmounted folder would skip whole segments, to be fetched later at six times the price.

So a sender holds its stream and keeps reading the one sample, whether or not it still has work. It goes on serving other fetches.
A sample of several blocks starts over, since the hash of its first stripes may be of the wrong bytes.

Reads from S3 were pinned to the indexed ETag, so an object put back under another one needed a restart. A job's reads now compare
only the size, as on a folder, and leave the rest to the hashes. Indexing stays pinned: it has no hash yet, and could mix two versions.

## A disk that fails as the store opens

A running worker outlived failed writes and syncs, but one that met them as it started exited, and both the fault run and the
simulation excused that. A restart is just what people try when a disk is full. Now only a folder that is in use, somebody else's,
another job's or not usable at all ends a worker.

- Claiming the folder syncs nothing. The store's first sync covers the folder and its parents, so there is one thing to try again.
- The worker greets its master with the term and record from its note, reports the problem, and tries again a second after each
  failure. It does not try at each order: an attempt may hash for minutes, the link would time out, and the next order start another.
- It keeps the master's last directive for when the store opens. Hanging up to be told afresh is less code, but shows in `status` as
  a disconnection. A hello counts that directive as known: one seed in 20,000 obeyed it after greeting a master that had lost
  its record, and so was a release ahead of the job for ever.
- The master does not hold the stream for it, so the others get their slices.

A disk with no room for the folder, an empty file or the socket is waited for too, but that shows only in the worker's log.

## A job too big to plan

A fixed limit on samples must either refuse real jobs or admit ones that end a small machine. A worker's disk bounds nothing, as
samples may be empty. What is real is the node's memory, so a node estimates before it plans, and refuses what would take more than
half. A sender also has the manifest, and now believes no other sizes than its own.

The estimate comes from `reshuffle bench --samples 500000 --sample-size 16 --epochs 5 --json`:

| | a worker's peak | estimate |
|---|---|---|
| `--workers 4` | 133 MB | 162 MB |
| `--workers 4 --spare 3`, so each holds all | 186 MB | 216 MB |
| `--workers 16 --scheme structured` | 92 MB | 99 MB |
| the same with `--spare 6` | 158 MB | 177 MB |

A billion samples on 10,000 workers come to 130 MB a worker and 170 MB a sender.

A sender's fetches waited as ready-made batches, 65,536 of up to 1,024 items: about 8 GB. They now wait as lists of ids, 32 MiB in
all. Looking for the bound showed a second queue with none: answers to empty fetches counted as no bytes.

A sender also keeps each worker's list of exceptions. Past a quarter of its memory it leaves further workers out of the stream, and
they fetch. Still bounded only by the job: a relay that grants a huge window and confirms nothing makes a sender hold the 24 chunks
of the stream that it has in hand.
