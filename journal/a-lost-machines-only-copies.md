# A lost machine's only copies

## The problem

Under `peers`, the loss of one machine should take at most a tenth of a slice from the store. A loss during an outage of the store was reported to take 0.28.

## When it happens

The store answers 503 for four epochs, and one worker is replaced as that begins. A slice has 32 loose objects, and the one sender has no mirrors. Cells are slices that the store served afterwards, in one run each.

| the machine is lost | 4 workers | 8 | 16 |
|---|---|---|---|
| in the middle of epoch 2 | 0.03 | 0.06 | 0, also with slices of 128 |
| as epoch 2 begins | | 0.34 | 0.22 |
| in the middle of epoch 0 | **0.28** | | 0.06 |

These are near the shares that [follow from the design](refill-from-peers.md), so the outage adds nothing. A sample that stays with one owner for two epochs has no other copy, unless an earlier slice holds it. That is 1/n of a slice, and the first epoch has no earlier slice.
As an epoch begins, the next owners have not yet copied anything, and both they and the replacement fetch what is gone.

The bytes are the lesser cost. With any such sample the job waits until the store is back.

## What was tried

- **A sender remembers the single samples that it has just read** (`3455c340`, reverted). The second row fell to 0.19 and 0.06, and the third stayed at 0.28. But the link still carries both fetches, it works only if both go to one sender, and the job waits as long. A wrong read would also be remembered after its file was put right.
- **Mirrors.** With them the store serves nothing. A job with no manifest makes them as it indexes, where there is room.

## What would close it

In a first epoch, the owner of epoch 2 would copy the samples that stay put from epoch 0 to 1. That is 1/n of a slice for each worker, most of which it needs later anyway, and leaves 1/n².
It was not built: an exchange brings only samples of the coming slice, and the disk's plan, the receipts and the simulation's count of bytes all rest on that. It would not help as an epoch begins.
By those shares, from ten machines on, a first epoch meets the aim as it is, and from twenty on, so does a loss at any moment.
