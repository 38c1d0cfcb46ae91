# Runs of the check of promises

Every run of [the check](../tests/promise_check/README.md), by commit. Each breach is a bug, also if it is a known issue. Use new seeds each time.

| commit | runs | jobs | rounds | releases | jobs with a breach, by promise |
|---|---|---|---|---|---|
| 9c50b6a | the review of 0.1.0 | 417 | | | D26 in 27, D23 in 25, D11 in 24; also D24, D27, D28 and D33 |
| 9c50b6a | seeds 810501 to 810512: each transport, with and without etcd, 5 and 17 members | 44 | 275 | 3,374 | D26 in 8, D11 in 6, D23 in 5, D28 in 1 |
| 9c50b6a | trials of the new rounds | 8 | 19 | 350 | `liar`: D8, D10, D26 or D27 in all 4. `hung_sender`: D31 in its one |
