# Two seeds that cost bytes

**Found by** a sweep of the simulation. Both jobs have no fault and get the right samples. Each trace shows a bug that was already open, so the seeds are pinned beside those.

| seed | how it shows | the trace | test |
|---|---|---|---|
| 100071300020 | Senders sent 14,413 bytes more than the record has, of 1.9 MB. | A relay closes its terms, and the sender withdraws what waits there. The difference is the size of three bursts, which would be sent twice and counted once. | `bursts_that_are_taken_back_count_as_link_bytes_in_a_job_with_slow_syncs` |
| 600072300106 | Senders sent 7% more than three epochs of a mix need. | A millisecond after a round begins, workers fetch the samples that their trainers wait for, and also ask the stream for all of the round. | `a_read_that_has_waited_for_a_round_of_a_mix_is_left_to_the_stream` |

No fix was tried. The first needs senders and relays to agree on which bursts were counted, and the second needs a read to know how soon the stream will bring its sample.
