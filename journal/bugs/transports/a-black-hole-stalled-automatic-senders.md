# A port that drops large packets stalled a job with automatic senders

Found by a tester, with machines in network namespaces.

**How it showed.** Two of 8 ports dropped jumbo packets, from the launch on or from epoch 2 on. No next epoch came within 130 s, and `status` blamed sound senders. With `--senders 1` the same ports cost 10 to 18 s, once.

**The causes.**

1. The links between senders never used small packets. A holder was lost after 10 s, and taken back a second later on a greeting, which was short and passed.
2. A worker suspected its own port only at the second stall with the same sender within 30 s. With many senders it turns to another after each, so that never came.
3. Its open links to the other senders then kept their large packets, and stalled one after the other, for 3 s each.

**The fix.** Greetings between senders are long, and [find the size that passes](../../black-holes-between-senders.md). Three stalls in a row with any senders raise the suspicion too, and it closes the node's large links to senders and relays.

**What it cost.** 18 KiB more for each link between senders, whose messages have a new version. A wrong suspicion of a node's own port now has its links to senders dialled twice.

**Tests.** `a_holder_is_read_in_small_packets_for_as_long_as_its_port_drops_large_ones`; `stalls_with_different_relays_add_up_only_if_one_soon_follows_the_other`;
`a_node_that_suspects_its_own_port_closes_its_links_with_large_packets_to_all_senders`.
