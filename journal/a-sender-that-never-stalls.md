# A sender that never stalls, and a place for transports

## Planning beside the loop

A sender planned each segment on its event loop. That is usually microseconds, but the first segment of a lane after a jump, a restart or a change of
membership [replays the lane's era](random-access-to-rings.md#longer-eras-for-small-corpora). Meanwhile no heartbeat, fetch or repair was served, and after 3 s the master and the relays
take a sender for dead. Eras had been shortened to stay under that, which holds only on an idle, fast core.

| option | verdict |
|---|---|
| plan in slices of a few milliseconds, on the loop | Every scheme's replay would have to be able to stop and resume. |
| share the scheme and the map with a thread, under a lock | The loop would wait for the lock whenever a worker's needs arrive. |
| a planning thread with its own state and queue of orders | Its state would be outside the state machine, and so outside the simulation. |
| **the scheme and the map travel inside a task, as a batch does** | Chosen. One task runs at a time, and needs that arrive meanwhile go with the next. |

Plans have their own thread. In the encoders' pool, one would hold up fetches and repairs under `--threads 1`. A task plans up to 32 batches, and the next starts
while a pool's width of batches is still waiting, so the hand-over does not starve the encoders. The price: a new goal waits for the running task, even one for other members,
because two schemes' tables may not fit in memory. It waited as long before.

Development builds, on a 32-core VM under a load of 50 to 140, three runs each in turn:

| | before | after |
|---|---|---|
| slowest answer of the sender's `/health` while `reshuffle up --corpus synthetic:samples=65536,size=100 --workers 4 --spare 0` starts at epoch 4,000 | 1.0, 1.1, 1.6 s | 11, 29, 15 ms |
| that first epoch | 2.6, 3.0, 3.8 s | 2.9, 3.5, 4.0 s |
| median period / its bytes' time, `reshuffle bench --workers 16 --samples 4000 --sample-size 125000 --rate 800Mbit --epochs 5`, stores in memory | 1.01, 1.01, 1.09 | 1.02, 1.05, 1.03 |

The load rose during the runs and "after" always ran second, so the last two rows cannot show a difference of a few percent. The bytes were the same.
In the simulation one plan in 30 now takes up to 4 s; none of 6,000 seeds failed.

## The boundary to a transport

Three files extended one `Sender` of 20 fields, and the relays' windows, the turns of stream and fetches, and the progress of chunks were mixed in one of them.
Now `stream`, `fetches` and `repair` each own their state, and reach the network only through the trait in `sender/transport.rs`.

| where to cut | verdict |
|---|---|
| below the windows, at "send this message" | Multicast has no relay to confirm a burst: it paces itself. Flow control belongs to the transport. |
| above the queues, so that a transport pulls batches | Each transport would repeat the turns of stream and fetches, and the repair cache. |
| **bursts go down when there is room; "crossed", "returned" and the workers' requests come up** | Chosen. |

The trait has one implementation so far, so a second may well change it. Two things above it still assume relays: frames are cut at a relay's size, in `wire`, and a sender's report to the
master says `reaches_a_relay`.
