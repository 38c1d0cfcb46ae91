"""Raises on the ways of reading that would train on the wrong samples with no other sign.

A check never changes which samples are read. Whichever process reads only keeps a summary of its pass, and
the trainer's process judges those, since it alone knows which batches were taken.

| module | has |
|---|---|
| `stack` | finds the DataLoader that is reading. No other module looks at frames |
| `passes` | what one pass has read, and what that shows by itself |
| `reads` | what the passes of an epoch show together |
| `shares` | tells a division from an early stop, by asking the other ranks |
| `advice` | the errors, and the fix that each framework needs |
| `length`, `lightning`, `validation` | for `len(loader)` after a resume, a stock Trainer, and the split |

See journal/catching-a-second-division.md.
"""
