# Runs of the check of promises

Every run of [the check](../tests/promise_check/README.md), by commit. Each breach is a bug, also if it is a known issue. Use new seeds each time.

| commit | runs | jobs | rounds | releases | jobs with a breach, by promise |
|---|---|---|---|---|---|
| 9c50b6a | the review of 0.1.0 | 417 | | | D26 in 27, D23 in 25, D11 in 24; also D24, D27, D28 and D33 |
