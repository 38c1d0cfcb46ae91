# Parity for one slow port filled the link

Found by a tester of the transports. A port of 6 Mbit/s, under a stream of 60, added 4.3 of its slices to the link, and the other workers took twice as long.

**Cause.** A worker asked for parity as long as any one datagram of it came. Parity goes at the full rate into the same full port.

**Fix.** The two rules that turn to the connection went by total losses, and now go by losses of over half: twice for one block's parity, or for four blocks with no first parity that mostly came. That port now adds 0.8 slices, as a deaf worker does.

**Cost.** Where all workers lose over half, each is repaired by itself until the senders have slowed down.

**Test.** `a_receiver_that_loses_most_datagrams_stops_asking_for_parity`.
