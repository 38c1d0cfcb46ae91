"""An endless stream of batches, for ranks that use samples at different rates.

| module | has |
|---|---|
| `stream` | the public class |
| `ledger` | which batches have been handed out, and which are committed |
| `source` | one iterator's items, and the position that each of its marks stands for |
| `epochs` | the thread that asks for each epoch as soon as any rank needs it |
| `share` | one rank's samples of one epoch, which outlast the slice |
| `laggards` | what happens when a rank falls a whole epoch behind |
| `stand_in` | the thread that makes the batches which other ranks wait for |
| `board` | how ranks talk without a collective call |
| `state` | positions, and their saved form |
| `elastic` | a resume on other machines or ranks |

See journal/ranks-in-neighbouring-epochs.md.
"""
