# Naming a persistent straggler

## The problem

A tester slowed one worker's disk twentyfold, and the job lost over an epoch in every epoch. `status` called the worker a straggler only in the moments when it lagged behind a finished stream, and said nothing of the cost.

## The options

| option | verdict |
|---|---|
| Name the worker that is ready last | No. Somebody always is, and in a job that the link holds back that costs nothing. |
| Compare the workers' rates | No. It needs a threshold, and a slow worker may still be in time. |
| Count the time for which all trainers wait, and only one member is in the way | Chosen. It is a measured cost, and zero in a healthy job. |

A member is in the way if it alone is silent or lacks its slice, if it alone holds the stream back, or if its samples are all that the others lack. An epoch records the worst member from half a second on. `status` names one that has three of the last five epochs.
Nothing removes it: a slow machine still trains, and only the user knows whether a smaller job is better.

## What it finds

Eight workers in network namespaces, epochs of 3 s, three epochs with each fault, on a shared machine. One run each.

| fault | transport | all trainers waited | put down to the slow worker |
|---|---|---|---|
| disk 20 times slower | relay | 7.4 s | 7.2 s |
| port 50 times slower | relay | 6.6 s | 6.4 s |
| disk 20 times slower | peers, first version | 5.8 s | nothing |
| the same | peers | 5.9 s | 5.6 s |
| port 50 times slower | peers | 7.7 s | 7.7 s |
| runs for 5 ms in 100 | both | 0.2 to 0.3 s | nothing |

The first version missed the slow disk under `peers`, since the other workers wait for its samples and so are late with it. Workers now report the one owner that they still wait for.
Two workers that are equally slow hide each other, and waits in reads are not counted.
