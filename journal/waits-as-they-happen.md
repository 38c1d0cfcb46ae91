# Waits as they happen

## The problem

A worker's wait in reads reached the job's totals only at the next release. A job's last epoch has none, so a one-epoch run whose trainer had waited 8 s reported 0.00 s, and the counters stood still during every wait. Nothing showed how fast a machine trained, or how far it was.

## The design

- **`Status` has `open_waits`,** the waits that no epoch's figures hold yet. The text, the report and the metrics all add that one field. The counters keep their highest value, since a request at the barrier can be taken back.
- **The master saves the open wait in reads** once it has grown by half a second and by a sixteenth. A save rewrites the ledger, and under this rule a day of waiting takes about 170. Saving only at exit would lose it whenever the master is killed. In the case above, `status` after the job now says 7.61 s, and the metrics 7.79 s.
- **Trainers say how far they are,** in one message a second from each reading process. Discards were the other source, and need no new message. But a program may send none, and a resume sends half a slice at once, so the rate would have been a guess. The message is sent by the read itself, since a thread for each slice would be thousands in a benchmark's process. The price is that an epoch's first second shows nothing, and that a trainer that stops in mid-epoch is shown up to a second behind.
- **A process also reports whenever what is left of the slice has halved.** At first the last second was never told, and a tester saw a machine wait at the barrier at 2,800 of 4,000. A timer would not cure that, since a loader's processes end with their last read. Nor would a message at the last position, which most ranks never read. Halving costs about 20 messages an epoch for each process.
- **The rate and the place are no news** in a worker's report. They ride on the reports that it repeats anyway, and so add no message to the link.

Waits for the machine's own disk are not counted. They show only as a lower rate.
