# Advice on multicast named an MTU that no sender had

A lead of a tester of the transports. After all MTUs had fallen from 9000 to 4000, a worker behind a firewall was told "its MTU is 4000, and a sender's 9000".

**Cause.** A sender [follows its interface's MTU](multicast-ended-with-its-interface.md), but named it only when a worker dialled.

**Fix.** It sends its `Key` again when the MTU changes. The worker keeps its stream and takes the new number. It forgets which blocks came before, as it does when it joins the groups again. Blocks that were planned for a larger MTU do not count against the network.

**Cost.** One short message to each worker.

**Test.** `test_advice_on_an_mtu_goes_by_the_senders_present_one`.
