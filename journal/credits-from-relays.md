# Credits from relays

## The problem

With 240 relays and 60 senders, `ring` took [two to three times its bytes' time](at-the-full-rate.md). One machine shows the same with 30 workers, 32 relays, 16 senders and samples of 160 KB, each
node in a network namespace. The bytes need 6 s, a burst takes 0.45 s of a relay's share, and a worker's port has 28% to spare. One relay's port carries 0.3 of what its share needs.

Three epochs took 20.9, 20.3 and 24.3 s. The link's counter tells the two causes apart:

| | seconds lost | why |
|---|---|---|
| before the last byte had crossed | 6.8, 6.6, 13.1 | A window was a tenth of a second, but each sender could overshoot it by a burst. So 7 s of a share waited at every relay. |
| after it | 8.1, 7.5, 5.1 | The slow relay went on until a quarter of its workers had 1 MiB queued, which is many seconds of its port. |

With no slow relay the period was still 1.5 times the bytes' time. The senders have the whole stream in hand from the start, so the master took it for draining and held the shares equal,
while the relays' queues were of unequal length.

## The design

1. **A burst that is larger than the sender's window needs a credit.** The sender offers it to all relays. Each grants offers in turn, in an order of its own, while less than 0.25 s of its share is called for.
   The sender gives a credit up after 20 ms with no burst, and the relay stops counting it after 500 ms. Short bursts, fetches and a lone relay go by the window as before, with no new message.
2. **The cap goes to the relays that have something to cross,** 32 parts to an idle one's one. That replaces the relays' weights, their two complaints to the master, and the equal shares at the end.
   A new rate now holds only for the rest of a burst. It used to hold from the burst's start, which would have broken the cap once shares moved this fast.
3. **A relay is slow if its *lag* is over twice the median relay's and 0.25 s more.** The lag is how long a copy takes to be acknowledged, at the median of the last 12 workers that were sent one.
   A few slow workers do not move that median, and many move all relays' alike. A slow relay takes one burst at a time, and lets none cross before it has delivered the last.
4. **Within three lags of the stream's end it takes none,** and senders take back what waits there. Such a burst has gone to two relays, and is counted at the second alone.
5. **Under a cap, a few slow workers' queues divide the relay's memory,** up to 192 MiB each. Two of 30 that waited for their disks used to pause it at 32 MiB, and now do at 160.
   Long queues pause it only if most of the last 12 workers have them. Only a test of the state machine shows this, since queues on one machine stay far shorter.

Each verdict lapses: the lag with the next delivery or after 10 s, the closing when the stream stands still for a second, and both with the master.

## Figures

Each cell is one run's median period over its bytes' time, of 3 to 6 epochs. They had five cores of a machine that was compiling meanwhile, so differences under 0.04 mean nothing. No sample was wrong, and link bytes were within 0.3%.

| | before | 1, 3 and the closing, with 8 parts in 2 | and holding and taking back | and 32 parts | and a measured lead |
|---|---|---|---|---|---|
| one slow relay of 32 | 3.19, 3.48 | 1.12 (worst 1.37) | 1.12 (worst 1.17) | | 1.12 |
| none slow | 1.52 | 1.10 | | | 1.11 |
| three others drop to 0.3 for 3 s of each epoch | 1.48 | 1.35 | 1.24 | | 1.28 |
| 60 workers and relays, 15 senders, ports of 0.7 to 3 times the need | 1.33 | | 1.16 | 1.14 | 1.18 |
| 4 relays, 40 KB, one at 0.6 | 1.18 | | | 1.11 | |
| 4 relays, 40 KB, none slow | 1.02, on an idle machine | | 1.025 | | |
| 4 relays and 4 senders, with a round trip of 100 ms between them | 1.09 | | 1.07 | | |
| 32 relays and 16 senders, with that round trip | | | 1.12 | | |

Credits, lending and the verdict were not timed apart. With the slow relay, 0.15 s is now lost before the last byte has crossed, and 0.5 s after it.

With no cap, `reshuffle bench --workers 8 --epochs 6` had these periods in seconds, with the builds in turn:

| | before | with taking back |
|---|---|---|
| 1 MB, 4 relays, 2 senders | 0.73, 0.69, 0.85 | 0.67, 0.77, 1.03 |
| 1 MB, 4 relays, 32 senders | 0.85, 0.96, 0.96 | 0.88, 0.84, 0.97 |
| 1 MB, 1 relay, 1 sender | 0.94, 1.01, 0.81 | 0.86, 0.84, 0.85 |
| 4 KB, 4 relays, 2 senders | 1.37, 1.33, 1.40 | 1.27, 1.26, 1.37 |

## What lost, or was not built

- **A lead that follows how long bursts take to come** (`e2de89db`). With 60 relays the link stood for 0.5 s in mid-stream, and I guessed that credits waited at a relay's port behind the workers' copies.
  That fell to 0.4 s, and the end grew from 0.5 to 1.0, since the slower relays held more. It was reverted.
- **Less for idle relays** was my first guess for the same 0.5 s. It changed nothing there. It stays, since by arithmetic 8 parts waste 11% of the cap while half of the relays are idle.
- **Credits for every burst.** A job with short samples or few senders would pay messages and round trips for nothing. Not built.
- **Letting a burst go before it is paid for** would hide the first crossing, and break the cap by a burst for each relay. Not built.
- **Sending again what has crossed a slow relay.** Senders would have to keep each burst until it is delivered, and each costs 0.23% of the link's bytes here. Not built.

The first bug that I planted, a sender that never offers again after it has taken an offer back, passed 20 seeds. A link whose last credit was used has no offer to take back, so the stream probably went on through that one.

## What is left

- **The workers' ports.** With 4 relays and the same samples of 160 KB, the period is 1.06. A copy takes 57 ms of a port that is 78% busy, so the last of 30 workers is 0.3 s behind. 32 relays add 0.2 s, as their last bursts cross together.
- For the same reason the link's counter ran ahead of the cap by up to 0.4 s over short spans, where it was 0.27 s. That is less than one burst for each relay, and each had been paid for.
- **A relay that turns slow in the last seconds** has let two or three bursts cross before its lag shows. They cost up to 2 s here.
