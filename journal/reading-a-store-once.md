# Reading a store once

A first launch read tar shards and token files twice: in large ranges to index them, and then with a request for each sample. Ids go by size and a hash of the key, so no order of sending has locality in a shard.

**Indexing now keeps what it reads,** as a *mirror* of each object in the staging folder, named by its path, size and version. A sender uses mirrors if nine in ten of 500 samples have one.
With four token files of 2.4 MB, two epochs read the store at most 1.05 times, and the sender makes no request (`tests/test_mirrors.py`).

| option | outcome |
|---|---|
| stage such files as rows are staged | not built: it compresses samples, which changes digests, and makes the room a condition |
| every sender mirrors all | not built: with S senders the store is read S + 1 times, where it was read twice |
| mirror shards of any size | built first. A test of throttling, with 400 kB, then never reached the store. So little gains nothing, and mirrors now begin at 8 MiB |

A mirror may take a fifth of the free disk, since workers may share it. It is never made again: a sample that fails its hash deletes its mirror, and the store stands in.

Senders on several machines each mirror [their share](shares-for-senders.md).
