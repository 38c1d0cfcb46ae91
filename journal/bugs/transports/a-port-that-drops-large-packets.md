# A port that drops large packets stopped the job

Found in the review of 0.1.0.

**How it showed.** With an MTU of 9000 on every machine and 1500 at one worker's switch port, that worker never got its slice under `relay` or `peers`, and `status` gave no cause.

**The cause.** Such a port tells nobody, so TCP sends the same large packet for ever. Each new link stalled again, at its first block or already in the TLS handshake.
Links to the master, and all links under multicast, already kept to 1500 bytes.

**The fix.** A node that gives up one listed relay or sender twice within 30 s, while its link to the master holds, keeps to 1500 bytes on all that it dials from then on, and logs that. A stall counts too if the relay
hangs up first, as it does on a sender: with `--insecure`, where no handshake stalls, such a port at either of them still stopped the job. The node's listener for workers keeps to that size as well,
or under `peers` nobody could copy from it, which cost 10 s and most of a slice in every epoch. To do so always would
add 4% to the link's bytes on a jumbo network. And a worker that has had no answer from a listed relay or sender for 20 s names it in `status`.

**What it cost.** About 10 s, once for each start of that node. A cut between just those two nodes causes it too.

**Tests.** `test_a_worker_is_served_though_its_port_drops_large_packets` and the next in `tests/test_networks.py`; `a_link_has_stalled_also_if_the_relay_is_the_first_to_give_it_up` in `crates/node/src/relay_links.rs`;
`a_listed_relay_that_never_answers_is_named` in `crates/node/src/worker/receive/tests.rs`.
