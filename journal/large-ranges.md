# Large ranges, many at once

## The problem

A file had one request of 4 MiB in flight. Against a store that answers in 30 ms and gives a connection 80 MB/s, that is 44 MB/s, however fast the port. Parquet made two requests for its footer and one for each row group, and Arrow one for each batch.
Shards were dealt to senders in turns by rank of size, which gives even shares only if sizes fall evenly.

## The design

`formats/ranges.rs` takes the parts of a file that will be wanted, joins them across gaps under 4 MiB, cuts each run evenly into requests of 8 to 16 MiB, and keeps up to 32 in flight. All formats go through it.
The plan only decides what is fetched ahead. A part that was not announced is read by itself, so a damaged or oddly ordered footer costs requests and never bytes that are wrong.

| choice | why |
|---|---|
| 8 to 16 MiB and 32 in flight, not 32 MiB and 8 | a file of 250 MB then has as many connections as 32 small ones. Eight would stop at 640 MB/s. The memory is the same. Computed, not run |
| an even cut, not a fixed size | a shard of 8.1 MiB takes one request and not two, so no shard over 4 MiB has more than 0.25 requests a MB |
| gaps under 4 MiB are read | 30 ms at 80 MB/s is 2.4 MB. It also bounds the requests of `--columns` at 0.25 a MB. The price: narrow columns of small row groups now cost the whole file's bytes |
| a Parquet file of under 16 MiB is fetched whole, and a larger one's last 64th first | the footer then takes no request, or one. The tail is read twice, which is 1.6% |
| each file gets an even share of 512 MiB, and always one request | first come, first served would let one file that is slow to decode hold all the memory |
| bytes count as progress while they arrive | 512 MiB that share a slow port all end late, and a holder with no progress for 60 s is taken for stuck |
| readers that may stop early do not read ahead | `show` and the checks that look at a file's start would fetch 256 MiB for one row |

Shards now go, from the largest down, to the sender with the fewest bytes so far. With 64 shards of sizes 1/n, four senders' shares are within 2% of the mean, which a unit test holds.
One file is still never divided among senders: a mirror is a whole file, and a tar cannot be entered in the middle.

## What it gains by itself

One sender, four machines as network namespaces with no cap on ports, and the store above. Three runs in turn on four cores of a busy, shared machine. The times are until the command starts, which is mostly indexing.

| corpus | 0.4.0 | with ranges | requests before | after |
|---|---|---|---|---|
| one token file of 499 MB | 11.5, 11.4, 11.5 s | 1.6, 1.4, 1.6 s | 120 | 59 |
| the same in 32 files | 1.6, 1.2, 1.5 s | 1.4, 1.3, 1.4 s | 128 | 32 |
| 188 MB of Parquet in 32 files | 5.5, 4.3, 6.1 s | 3.7, 4.4, 4.5 s | 320 | 32 |

Many small files gain no time, as they already had 32 connections. Parquet is bound by compression on these cores, and its runs overlap.
