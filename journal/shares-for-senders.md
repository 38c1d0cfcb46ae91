# Shares for senders

## The problem

Under `run --senders 8`, each of the eight machines read, hashed and staged the whole corpus. Eight senders indexed no faster than one, read the store eight times, and needed eight times the room.

Ids go by size and a hash of the key, and a packet is the XOR of samples from any files. So no segment of the stream can be given to the sender that has its files.

## Options

| option | for | against |
|---|---|---|
| Cut a source into lots by file, and give senders whole lots | no traffic between senders | only `grid` has lots, and they decide slices. The master would have to know who may send what, and fetches whom to ask. Not built |
| Stage by ranges of ids | follows the stream | every range draws on every file, so each sender still reads all of them. Not built |
| **A sender holds a share of the files, and serves them to the others** | every scheme and transport, the same ids and slices, and no change to the master | senders pass on what they read |

## How it works

- **Shards are dealt by size, back and forth.** By a hash alone, the fullest of eight senders would get about 13 of 64 shards, and eight could be only five times as fast as one.
- **Nobody coordinates.** Each process asks each file's holder for its part of the manifest, and sorts all parts itself. A holder reads a file once, whoever asks first.
- **A request says all that decides a file's samples.** The first plan had each machine index its share and then publish it. That deadlocks where machines share a home folder: one holds the manifest's lock, and waits for the shares of those that wait for the lock.
- **A part counts only for the very version that the asker listed.** Machines with their own copies of a folder have other change times, so each reads its own, and `run` still finds out if they differ.
- **A lost sender is one that has failed for 10 s,** which outlasts a restart. Each asker decides that alone, and picks the next holder by rendezvous hashing. Any sender makes any copy that it is asked for, so two that disagree only make a second copy.
- **No copy is trusted.** The asker checks each sample against its manifest, as ever. After a wrong hash it has the holder check its copy, and blames the corpus only if the storage itself gives wrong bytes.
- **A missing mirror holds reads up for 5 s at most.** The store then serves single samples until the download ends. A missing staged copy has to be waited for, and after 30 s the job says so.

The addresses come from the launch's head and not from the master, which does not exist until there is a manifest.

## Figures

`benchmarks/shares.py` on rows of 2 KB with eight senders, three runs each in turns on an idle VM. [The benchmarks](figures-from-before-0-5-0.md#indexing) compare with one sender.

| | `4fe9088a`, before | `06ae2d23` |
|---|---|---|
| until the command starts | 29.4 to 38.1 s | 6.3 to 7.4 s |
| staged on each machine | 1,808 MB | 226 MB |
| the second epoch, through a relay | 3.8 to 4.7 s | 2.8 to 2.9 s |

Other work lies between the two commits, so the last row shows only that passing samples on did no great harm on loopback.

**Eight are 3.6 to 4.6 times as fast as one, and the aim was six.** What is not divided is the launch itself and the sort. In one profiled launch on 1 GB, on a busy machine, reading took 2.4 s, the sort 1.3 s and the start 0.4 s.
The eight also share one VM's memory and disk: before the change they took 29 to 38 s for the work that one did in about 23.

We then cut the sort's three merges to two, wrote hashes in one piece, and merged in smaller batches. What that gained by itself is not known: the one comparison was spoilt, since only the older build had link-time optimisation.
The next step is to divide the sort too, by ranges of ranks.

## The serial part

| part | on two cores | how we know |
|---|---|---|
| the launch: machines meet, nodes start, and Python starts | 0.8 s | the same benchmark on 10 MB |
| each machine sorts 2 million samples and writes the manifest | about 40% of the time with eight | a timeline of a profile, on a busy machine |
| reading and staging, which is divided | the rest. It keeps 14 of 16 cores busy | the same |

With 21 s to divide, six times as fast allows 1.05 s for all that is not divided. The launch leaves a quarter of a second of that, or 0.25 µs of CPU a sample.
So at this size even a sort that was divided by ranks would miss: every machine must still take in a manifest of 2 million entries, and sync it. We did not build that.

Four smaller changes went in, and were not timed apart on a quiet machine:

- A holder sends its log's parts as they lie, and the asker appends them. Both had decoded and encoded each sample.
- A lone run, of up to 4 million samples, stays in memory. Its first version forgot to break ties, which the sorter's test caught.
- A slot's width is counted without building and hashing the slot.
- postcard appends to its vector directly, and a key goes in one piece.

| three runs in turn, on an idle VM | one sender | eight | times as fast |
|---|---|---|---|
| `2bbd6b30` | 26.8, 23.6, 23.3 s | 7.8, 6.7, 5.8 s | 3.4, 3.5, 4.0 |
| `cdff3dca` | 24.7, 24.1, 23.0 s | 6.3, 6.0, 6.1 s | 3.9, 4.0, 3.8 |

**The aim of six is missed, and the gain lies within the old runs' spread.** Without LTO the same changes had gained a fifth, so that build overstates what serde costs.

## What is left

- Every machine sorts the whole manifest, and keeps all of it.
- A machine that takes a lost one's place runs no sender, so the share stays with those that took it over.
- Nodes that are started by hand share only if they are given each other's addresses.
