# Multicast never returned after an interface was made anew

Found by a tester of the transports. After a sender's interface had come back with the same name and address, each epoch cost 0.84 of uncoded, where it had cost 0.20.

**Cause.** The kernel ties sockets and memberships to the interface's index, and they were opened again only for a new address.

**Fix.** A node looks once a second whether its interface has a new index. A sender then opens its sockets again, and a worker joins again.

**A new MTU** was the same: a sender kept the one that it began with, and served by unicast once its interface took less. The same look now compares the MTU. Blocks that were planned before still go by unicast.
At first it followed upwards too. A tester of the workers raised only the sender's, and epochs went from 0.16 of uncoded to 1.1. It now never exceeds the MTU that it began with, so a larger one takes a restart (`test_multicast_goes_on_after_only_the_senders_mtu_is_raised`).

**Test.** `test_multicast_returns_after_an_interface_is_made_anew`, for a sender and for a worker; `test_multicast_goes_on_after_the_senders_mtu_is_lowered`.
