# Slow blocks were taken for silence

Found in the review of 0.1.0. Cases: `transports/uncapped_peers_send_thrice`, `transports/slow_worker_never_served`, `transports/narrow_link_never_delivers`.

**How it showed.** With 4 MB samples and no fault, 24 workers behind 100 Mbit/s cost three passes, a worker on a port of 5 Mbit/s never got its slice,
and a relay behind 8 Mbit/s never got a block.

**The cause.** Nodes hang up on a peer that is silent for 3 to 4.5 s, and only a whole message ended a silence. A block is one message. A ping, or its answer, waits behind it.

**The fix.** Four times a second the event loop reads every link with an unfinished message, whatever its low-water mark, and tells the machine (`Machine::receive_part`).
That counts as hearing the peer. A relay also answers its sender then, and a worker reports the bytes as consumed, so that its queue counts as moving and the link waits for it.
A message that has not grown by 64 KiB in 5 s trickles, and is no sign of life. Owners under `peers` are still judged by whole answers, against their own least rate.

That left the same bug on thinner links, where connections starve each other for many seconds: 24 workers behind 2 Mbit/s, with no `--rate`, hung up 60 times and cost 1.7 passes.
So a worker waits 19 s and not 4 for a relay or sender that is in the middle of a block, for as long as the master lists it. They now hang up 3 times, and cost 1.12 passes.

**What it cost.** A peer that falls silent in the middle of a message is given up as much as 5 s later, or 20 s if it is a relay or sender that the master still hears. No message has changed.

**Tests.** `test_blocks_cross_a_narrow_link_once_however_long_they_take` and `test_a_worker_is_served_though_each_block_takes_it_long` in `tests/test_networks.py`;
`a_slow_message_is_a_sign_of_life_and_one_that_trickles_is_not` in `crates/shell/src/connection.rs`;
`a_block_that_has_begun_to_arrive_is_waited_for_longer_but_not_for_ever` in `crates/node/src/worker/receive/tests.rs`.
