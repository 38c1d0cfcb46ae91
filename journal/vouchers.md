# Vouchers

## The problem

Under `peers` a worker cannot trust the label on a sample, so [it asked a sender for a fingerprint of each](peers.md#who-vouches-for-a-sample), in every epoch.
That is one random read of the manifest for each sample: with the manifest out of the page cache, a period of 10 s became 100 to 151. It is also 16 bytes a sample on the shared link, 3.2% of rows of 500 bytes.

## Options

Only the last was built. The figures of the others are computed, for 2 billion samples and slices of 2 million.

| | why not |
|---|---|
| a signature on each label | Checking one takes about 50 µs, so 100 CPU s a worker and epoch. |
| a Merkle proof with each sample | No sender would be needed. But with 32 MB of the tree on each worker, a proof has 160 bytes and takes ten hashes. |
| senders keep all fingerprints in memory | 32 GB, and the link's bytes stay. |
| a code under a key that workers have | Whoever can check one can forge one. |
| a code under the senders' key, checked before the sample is asked for | Each visit would begin with a round trip to the owner and one to a sender: 12 s an epoch for 1,000 owners, with senders 150 ms away. |
| **the same, checked after the sample has come** | Chosen. Blocks wait in memory for the verdict. |

A voucher is 8 bytes of keyed BLAKE3 over the id and the fingerprint. A sender gives one with each sample that it sends, and owners pass it on. The next owner shows a sender the fingerprint of the label that it got,
with the voucher. Where they match, nothing is read and nothing is said. Otherwise the sender looks the label up, and answers with a new voucher or a refusal.

So a voucher is only ever an economy, and workers keep them in memory: the store's format is unchanged, and a restart costs lookups for one worker's samples, once.

## What it gains and costs

- `make fabric-peers` with 20 workers and 8,000 samples: 20 kB an epoch on the link by our count, orders included. Fingerprints alone were 122 kB.
- `bench --transport peers --workers 3 --samples 600000 --sample-size 500`: 2,937 bytes in the first exchange, where fingerprints would take 6.4 MB.
- About 28 bytes a sample go towards the senders, where 4 did. Between peers there are 8 more, and in the first epoch 11.
- A worker needs 15 to 30 bytes for each sample that it holds, and up to 64 MiB for blocks that await a verdict. With senders 150 ms away that allows about 200 MB/s, since one verdict is asked for at a time (computed).
  Before, 4,096 fingerprints came in each round trip, which is more for samples above 8 kB.

## What went wrong

An owner first forgot a voucher as it passed it on, to save memory. But it keeps the sample until the room is wanted, and with few workers many such copies come back into a slice. Each then cost a lookup.
