# Status before there is a master

## The problem

`run` indexes the corpus before it starts any node, which may take hours. Meanwhile `reshuffle status gpu0:7400` said that no master answers, and advised starting one. The terminal showed counts, but no rate or time left, and nothing at all while the disks filled.

## Who answers

These options were reasoned, and only the last was built.

| option | verdict |
|---|---|
| Start the master first, and let it index | No. The launch has no id or members until the job is known, and a launch that is refused must leave no record. |
| `status` falls back to the head, on the port below | No. It would call a port that the user never named. The head takes only a worker's credentials, and a machine that is alone has no fixed port for it. |
| A file of progress in the job's folder | Not enough. The guide tells users to give an address, from anywhere. |
| `run` answers at the master's port until the master starts | Chosen. It has reserved that port already, and has the master's credentials. |

The answer is an ordinary status with no `spec`, as from a master that was started by hand and still indexes, so programs that read the JSON need no change. A file in the folder has the address and a random number, which keeps a leftover file from leading to another job.

Two things could have gone wrong:

- A machine decides that an earlier launch is over by finding its masters' ports closed. An open port with no answer would have held the new launch up on its own head. So the question about a launch is answered with a report of none, which counts as "gone".
- A script may take any answer as the sign that the job is up. The port therefore opens only once indexing has lasted a second, and commands that change the job are refused with the cause.

## The rate

One reading gives no rate, and a second reading a moment later would slow `status` down and be noisy. So whoever does the work measures it, over the last 30 s. A mean since the start was rejected, because it hides a store that has begun to throttle.
The time left is that of the present stage. It does not include writing the manifest, or the read-back after a fill.
