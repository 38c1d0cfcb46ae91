# Versions, and fields that can be added

**The problem.** Control messages were postcard, which writes fields by position, so every new field broke every reader: the protocol was at
version 10 before anybody had used it. Only a node's hello carried that number. The job record, the trainers' protocol and frames had none.
Worse, what could not be parsed counted as damage: a master set aside a job record of another release and started afresh, and a manifest of
another release, which may stand for days of hashing, was overwritten.

## The encoding of control messages

Bytes, with the length and the version; then µs to encode and decode. One core of a busy 32-core AMD EPYC VM, the median of three. The first two
columns come from `cargo run --release -p reshuffle-wire --example control_cost`, and the others from the same with the encoder swapped.

| message of a job with 1,000 workers | postcard | **MessagePack, named** (rmp-serde) | CBOR (ciborium) | JSON |
|---|---|---|---|---|
| heartbeat to a worker | 6; 0.05 | 25; 0.21 | 25; 0.41 | 32; 0.20 |
| release and next goal | 19; 0.16 | 85; 0.72 | 85; 1.5 | 122; 0.74 |
| the same with 1,000 names | 4,913; 112 | 5,004; 133 | 5,004; 197 | 7,046; 137 |
| welcome, sizes from 10 kB to 10 MB | 1,448; 6 | 6,019; 23 | 6,011; 47 | 8,296; 41 |
| a worker's report, five a second | 37; 0.19 | 257; 0.85 | 257; 2.4 | 359; 1.8 |
| a wiped worker's needs, 36,000 ids | 139,783; 382 | 179,788; 330 | 179,788; 1,382 | 301,847; 1,295 |

I did not build prost. Its bytes would be near postcard's, but it has no enums with fields, no required fields and no validated types such as
`Membership`. So each message would exist twice, with a conversion each way, and a new field would touch four places. With serde it is one line.
MessagePack by position would be as small, but an old reader rejects a longer list.

Names cost four times the bytes of very small messages. In a whole job, one run each, 6aa61e7 against the commit that made this change:

    reshuffle bench --workers 1000 --samples 120000 --sample-size 32000 --rate 427Mbit --epochs 3 --json

| | postcard | MessagePack |
|---|---|---|
| the master's bytes to workers, epoch 0 | 5.7 MB | 7.5 MB |
| the same, epochs 1 and 2 | 0.22, 0.31 MB | 0.56, 0.75 MB |
| link bytes, epoch 1 | 608.94 MB | 609.36 MB |
| gain | 6.300 | 6.295 |
| the master's CPU | 49 s | 54 s |

So it costs 0.07% of the link. The CPU times are of debug builds on an overloaded machine, and say little. By the first table, the 5,000 reports
a second cost at most 3 ms a second more. A worker's reports do not count on the link.

## Where the version goes

- **At the front of every control message**, and not just in a hello: a zero byte and the number. A link then needs no state to be read, and `status`,
  which says no hello, is covered too. I first wanted one byte with its top bit set. But the old hello happened to begin with a zero and its version,
  so with that shape an old master recognises a new node, and a new master an old one. With 6aa61e7's program on either end, the worker keeps waiting.
- **Only in the hello on a relay's links**, which stay postcard. Two bytes on each of a burst's two messages would be 0.7% of a 500 B sample.
- **One byte in each frame**, since under multicast a frame will have no link: 0.01% of a full frame. Seeding the checksum with the version would be
  free, but then another version would look exactly like damage.
- **The trainers' protocol counts by itself**, so that upgrading the nodes seldom means upgrading every Python environment.
- **Files of another version are refused and left alone.** The cached manifest has the version in its name, so there two releases never meet.

## What I had not expected

The fuzzer's mutations knew postcard's numbers, so that a message often still parsed and then lied: 17% of 19,000 mutated control messages did.
On MessagePack they hit field names, only 2% parsed, and the tests would have stayed green while reaching little. They now change one value in the
decoded tree, and 28% parse. And skipping an unknown field
recurses as deep as the peer likes, so nesting is bounded at 32. I also trusted that a relay's hello always begins with a zero, but postcard reads a
tag that is padded to two bytes as well, which got round the check of the version until that form was refused.
