# Multicast never returned after an interface was made anew

Found by a tester of the transports. After a sender's interface had come back with the same name and address, each epoch cost 0.84 of uncoded, where it had cost 0.20.

**Cause.** The kernel ties sockets and memberships to the interface's index, and they were opened again only for a new address.

**Fix.** A node looks once a second whether its interface has a new index. A sender then opens its sockets again, and a worker joins again.

**Left.** A sender keeps the MTU that it began with. If its interface's is lowered, it serves by unicast until it is restarted.

**Test.** `test_multicast_returns_after_an_interface_is_made_anew`, for a sender and for a worker.
