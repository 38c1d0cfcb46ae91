# Strangers held a sender's sharing port

Found by a tester of security. 1,200 callers with no key each kept a thread and two descriptors, by a byte every 4 s.

**Cause.** That port has a thread for each caller, and timed each read, not the handshake.

**Fix.** `shell/src/porter.rs` applies the other ports' `HandshakeBound` to blocking sockets. A caller now takes one descriptor.

**Test.** `test_a_stranger_that_trickles_bytes_is_dropped_from_the_senders_sharing_port`.
