# Mirrors that give way

## The problem

A store was read once only if a sender had five times its share free. With less there were no mirrors at all, and each sample took a request in every coded epoch.
A lone sender with a manifest never mirrored. Several did, but waited only 5 s, and then read the store a second time beside the download.

## Room

The fifth stood for a worker's budget that nobody knew. Under `run` it is known, so mirrors may take all but that and a tenth.

| option | outcome |
|---|---|
| estimate the budget from the listing, before indexing | the first plan, not built. Tar padding makes it 6 to 12% too high, which on a disk of 4.5 slices loses mirrors that would fit. Rows, mixtures and additions make it too low, which takes the worker's room |
| **let indexing mirror up to the tenth, and delete what is in the way once the budget is known** | chosen. It needs no estimate. The price is writing mirrors that are then deleted |
| have the sender delete them | not built. Mirrors outlive a launch, and the next may run no sender on that machine. With nine tenths of the disk at stake, that would block its worker |

So `run` watches the disk on every machine (`launch/src/room.rs`), and takes the budget from the record that the worker saves. That follows additions and evictions with no new message.
It deletes once under a twentieth is free beyond the budget, and then frees a tenth, so that making and deleting do not chase each other. The same rule makes room for the manifest, for staged rows and for a user's checkpoints.
A process holds a shared lock on each staging folder that it uses. Mirrors in unlocked folders go first, and also make way for a new job's.

The tenth is a guess. Kubernetes evicts pods from a disk with less, which is why it is not smaller.

## Waiting

Whether a missing mirror is worth making depends on the goal, so the sender says which of three it has (`sender/src/demand.rs`).

| goal | a read that finds no mirror |
|---|---|
| a coded stream, a round, or a first pass in the order of ids | begins the download, and waits for as long as bytes come at least every 60 s |
| an early start of a job that will need the store again | begins the download, and reads the store meanwhile. This may read it twice |
| under `peers`: a pass in file order, an early start, or fetches | reads the store. A few fetches would otherwise download every shard |

The wait was 10 s at first. A test whose store serves one request at a time then starved a sender for that long, and its single reads swamped the store. A slow store is no better at single samples than at ranges.
The asker decides, not the holder, which may not have the goal yet. A download waits out throttling and outages within its range, so it never begins again from the start.
Askers used to spare a holder for 5 s once it had lacked all mirrors of one request. With partial mirrors that sent reads of mirrored files to the store, so it now holds only for loose objects.

A fault test found that a sender which is killed as it downloads leaves its drafts, with their room reserved. On a small disk its successor then had none, and read single samples. Drafts that nobody writes are now deleted as a sender starts, and by `run`.

## What it gains by itself

`tests/test_store_passes.py` holds a job on four disks of 4.9 slices to 1.05 passes and 0.3 requests a MB, under `relay` and `peers`, with and without a manifest.

`benchmarks/cold_start` ran three epochs under `relay`, with a manifest, four senders, 300 MB of 16 KB samples and disks of 4.9 slices. These are three runs in turn on a busy, shared machine.

| | passes over the store | requests a MB | end of epoch 0 |
|---|---|---|---|
| 0.4.0 | 2.26, 2.05, 2.35 | 86, 75, 87 | 15.5, 15.3, 15.3 s |
| now | 1.00, 1.00, 1.00 | 0.12, 0.12, 0.12 | 16.1, 15.1, 15.8 s |

It gains no time here, and may lose a little: the one relay's port is the limit, and the stream now waits for the download.

A run with a download of 35 s and `--launch-timeout 20s` was ended by `run`, since nothing reached the workers meanwhile. Bytes that senders get from the store now count as progress there.

## What is left

- Shares are dealt by bytes and not by room. A sender with a smaller disk than the others mirrors less, though they may have room to spare.
- Loose objects are mirrored only by indexing. With a manifest, coded epochs read them from the store.
- A lost sender's share is downloaded by the others only if they have room for it.
- One file that no single disk can hold is read twice without a manifest: once to index it, and once to send it. A mirror is a whole file, and erasure relies on that.
- A coded early start could read the store twice, as the table says. It has since got [a budget](the-store-in-a-whole-life.md).

## A store that is slow for minutes

One try on ports of 3 Mbit/s was at 66% when it was stopped after 240 s, and the master lost sight of workers in it. We suspected a timeout on the path of a long download.
`tests/test_slow_store.py` slows only the store, so that one request of each sender takes 80 s. That is longer than every timeout on the path, of which the longest is 60 s, and than its `--launch-timeout` of 30 s.
Indexing, mirrors under `relay` and a pass in file order each finish with one pass and with all their senders, and needed no change. So full ports remain the likely cause of that try, which was not repeated.

We also guessed that the sender's watchdog would take such a request for a hang, and made arriving bytes count for it. The test passed without that, since the watchdog does not time ranges, and the change was taken out.

## Room that was counted twice

The test of a sender that is killed in mid-pass failed three times on a very busy machine. In one failure the bytes come out as 174 single samples beside two repeated ranges, so a mirror of 8 MB had been refused or deleted on a disk that had room for it.
The check of room asked what the worker still lacked, listed the mirrors, and only then read the free bytes. If the worker reserved its budget in between, those bytes counted both as lacking and as taken, and a refusal stands for 60 s.
The worker is now asked before and after the free bytes are read. This cause was found by reading: twelve runs of the old code under load did not show the failure again.
