# Repairs read the store without end

**Found by** a tester on separate machines.

**How it showed.** After 18 of 64 senders were lost, the store served gigabytes in each later epoch. With 8 of 32 lost and `--spare 0`, we saw a tenth of the corpus in each.

**Cause.** Under `peers` a repair never has its shard mirrored, so nobody took the lost share over. That job had so many repairs only because its peers stayed on small packets.

**Fix.** A shard is mirrored, beside the reads, once repairs have read more than its size.

| option | a loss with few repairs costs | with endless ones |
|---|---|---|
| never mirror, as before | those repairs | without end |
| mirror a lost share at its first read | the whole share, through the survivors' ports as they recover, and again for a pause of 10 s | the share |
| keep each sample that is read | those repairs | the share. Not built: erasure relies on whole mirrors |
| **mirror once it is paid for** | those repairs | twice the share, once |

**Test.** `repairs_that_come_in_every_epoch_end_by_paying_for_mirrors`.
