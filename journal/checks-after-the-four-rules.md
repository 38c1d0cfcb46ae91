# The checks after the four rules

The four rules are [for manifests](a-missing-manifest-is-never-a-first-start.md), [for checkpoints](a-missing-field-is-never-guessed.md), [for names](nodes-that-are-started-by-hand-have-a-name.md) and [for denials](a-denial-needs-a-witness.md).
Testers who had written none of the code tried them, the local fixes and the new features, on real processes.

## What the fixes bred

The first testers confirmed about 35 bugs. Testers of those fixes confirmed 12 more, and a short test of the last fixes found none. All are fixed, or are in the guides or the known issues.

The rules that replace a guess with a refusal held up best: their finds were mostly a missing case, or advice that could not be followed.
The fixes that added a mechanism bred the most: the check of a stage's order, the thread that answers a lone peek, and errors that stand behind a prefetcher.
One allowance that we added for comfort, a note in a bare mount point, at once let a replaced corpus pass, and had to be bounded.

## The check of promises

| build | jobs | breaches |
|---|---|---|
| 1cc8d21c and 21781a4e, two checkers | 71, with 1,247 faults | One was the product's: [two outages counted as one](tests-that-changed-since-0-4-0.md#looser). Six were the checkers' own, or a declared break. |
| 70e3b964, the last change of the product | 14 | One, below. |

The job that had the two outages was replayed twice after that fix, with its first timing, and was clean.

**A refused addition.** In job 0 of `run.py --seed 7703103 --transport relay --readers changes`, the round `no_corpus` restarted every master with no `--corpus`. A later `corpus add` then exited with
"the master was given no corpus; give --manifest". The check counts any refusal as a lack of progress. Nothing was lost, and 0.4.0 has the same refusal.
The command could fall back on the place in the record. But such a master writes no change files, so that would invite additions that only disks keep. We changed neither the product nor the check, and that seed still fails.
The better fix is a master that keeps changes at the record's place, as it already reads them there. [That has since been built](takedowns.md#a-master-with-no-corpus).
