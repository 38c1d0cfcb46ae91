# A peer that gave nothing was waited for again and again

Found by testers of the transports, and of the promises under load.

**In every round.** Under `peers` with `--rounds 8`, a worker that the others could not reach cost about 10 s in each round. Each round is an exchange, and each exchange gave every owner a fresh 8 s.
In a job with rounds, an owner that was given up may now lag by a tenth of the time since then, and at least 250 ms, until it answers again. The epoch took 12 s, where 40 had not sufficed.

**In every epoch.** A port that dropped only the large packets that its worker sent cost 9 s and 1.6 slices in each epoch. That worker sends little to senders, so none of its own links stalled.
Nor can it judge by its callers, whose handshake may never end. So a caller that gives an owner up keeps to 1500 bytes on later links to that address. Epochs then took 0.3 s, and senders sent nothing.

**Cost.** With quick rounds, an owner that is back but slow to answer may be given up once more, and senders send its part of that round. Links to a worker that was once given up, for any cause, carry 4% more on a jumbo network.

**Tests.** `a_silent_owner_is_waited_for_in_one_round_and_not_in_each`, `test_workers_copy_from_one_whose_port_drops_only_the_large_packets_that_it_sends`.
