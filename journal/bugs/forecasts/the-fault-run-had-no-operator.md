# The fault run demanded progress where the job must wait

## What we saw

Two fault runs gave up after 120 s. In both, the job waited as [its quorums](../../../crates/agreement/src/quorum.rs) require, and `status` gave the right command.

| run | what had struck, with no ballot between | the command |
|---|---|---|
| seed 2, `lookahead`, at a load of 200 | The ledger was lost, and so were four of seven folders: one damaged, two swapped and one wiped. | `members keep --force` |
| seed 17101, with etcd | Of five members, two swapped disks and one was down. | `members remove` |

The first needs three rounds of faults with no release between them, which only a starved machine brings about.

## Options

- **Let the job go on.** In the first case the four lost folders and the ledger could have released an epoch that nobody remembers. That would be a guess.
- **Wait for a release between such faults.** That would take from the run its hardest cases.
- **Have the run act as the operator,** which we did. It obeys only if its own list of faults shows that the records are gone, so a master that asks without cause still fails it. A new test goes straight to the first case.

The promises had left out that, even with etcd, most workers need their own folders. They now say so.

## Left as it is

The same test run failed `test_tiny_rows_cost_at_most_half` under multicast, with 448 kB against a limit of 421 and a usual 298. During that run the machine ran out of memory for a minute, at a load of 550.
In 60 more runs under load, three were over 305 kB and the worst took 358; b7fafaee had two such, and 311 at worst. Where we looked, a worker had fetched part of its first slice. We presume that it stalled, and so missed spare copies too.
