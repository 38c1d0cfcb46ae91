# Checking the promises from outside

The simulation judges the state machines. It cannot see the shell around them, the kernel, or a sample of 300 MB. So a second
check, by someone who had not written the system, works only with processes, files, signals and the Python client.

## How the checker can judge without a shuffle

"The slice fixed by seed, epoch and membership" seems to need the planner. Three ways were weighed:

- Write the permutations again in Python. That proves the copy faithful, and repeats any wrong idea.
- Compare with `reshuffle slice`. It is the same planner, and has no disks, so it cannot show that history leaks in.
- **Fetch every (epoch, membership) again from a fault-free job that starts with more workers and runs backwards.** Chosen. With
  disjoint, whole, balanced and SHA-256 against the corpus, that is all that promise 1 says. It costs a few seconds a run.

The budget is exact with `--disk`, or while the membership is steady. Around a change a worker may fetch for a membership that no
trainer sees, so there the checker allows the largest samples of the smallest membership. It looks at disks every 50 ms; "at every
instant" is the simulation's to check.

Faults come in rounds of up to four on different nodes, with a wait for zero to two epochs after each. The waits make a stall a
failure at the round that caused it, and they adapt the run to a slow machine with no timing assertion.

## What it found

No trainer ever got a wrong slice or a wrong byte. These were wrong:

| found by | what happened | fix |
|---|---|---|
| fault run | A trainer that joined asked for an epoch just released without it, and held up the job. Nothing in the API could tell it. I had thought the race too rare to matter, and given the trainer a patience of 60 s; it struck at once. | `Job.has_slice`, and the wait says why |
| fault run | A write beyond `ulimit -f` killed the node by SIGXFSZ. | handle the signal |
| fault run | With that fixed, the node panicked: the logger reported its own failed write on the same stderr. Any full log disk would do this. | drop the line |
| fault run, `--scheme uncoded --seed 4` | `members add` was confirmed, the master lost its record some 10 ms later, and the workers restored the old membership. A loop aimed at it lost 2 of 40 changes. | confirm once a worker has echoed the change: 0 of 40 |
| a 300 MB sample at 0.1% loss, no cap | The epoch never ended: 3.5 GB had been sent when I looked. One lost stripe threw the whole sample away, at every attempt. | keep the draft and fetch its gaps, 8 MB at a time: the test takes 5 s |
| garbage | 60 links that each began a 30 MB message took 1 GB in master, relay and worker. | links that have yet to finish a message share 32 MB |
| deleting a running worker's data file | It went on with the open file, and its trainers got `Unreadable`. | it notices, and starts afresh under the same process id |
| bad input | A refused `up` deleted `cluster.json`, which the next run reads. | put it back |

## Where the tests were wrong

- I allowed every node 150 MB for the 300 MB sample. A sender on a lossy link took 225 MB, of which up to 128 MiB is its fixed
  store of blocks for repair. The test now allows for that store under loss, and runs without loss too.
- I held a jump's whole line in `status` to 1.05 passes. It took 1.09 with `ring` and 1.79 with `uncoded` (12 workers, 997 samples),
  because the line includes the next epoch, fetched early and in vain. No job that prefetches can avoid that, so the test counts from
  the request. With equal samples `ring`'s whole line was 1.05-1.06 at 12 workers and 1.01-1.02 at 60.
- I expected a job to wait when a corpus file changes. It stops with one line that names the file, as is promised for bad input.

## Left as it is

- One run (`--scheme uncoded --seed 107 --passes 2 --release --disk 1500000 --train-s 0.3`) fell to three members, whose slices no
  longer fitted `--disk`. They exited with the line for a disk that is too small. That is as documented, but an eviction can
  thus stop healthy workers. Waiting and complaining would be kinder.
- A peer that first sends a valid message can still hold 32 MB on each link. Beyond loopback it needs the job's credentials.

## Runs

On one 32-core VM under a load of 30 to 50, 48 runs of `--passes 2` (seeds 10 to 57) went over all four schemes, spares of 0 to 5,
small and whole-corpus disks, 5 to 5,000 samples and losses of up to 20%, with no breach. Another 25 (seeds 100 to 124) added
`--release`, a standby master, samples of 6 MB and 20 workers; only the one above failed. A worker on a tmpfs of 8 MB that was
filled before, during and after a restart delivered every epoch once it had room for 1.4 slices.
