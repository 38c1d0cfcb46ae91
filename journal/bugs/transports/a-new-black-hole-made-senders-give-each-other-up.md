# A new black hole made senders give each other up

**Found by** a tester.

**How it showed.** One port of five began to drop jumbo packets in mid-job. In 4 of 8 jobs sound senders were counted as lost, and the store served 1.2 to 1.75 passes.

**Cause.** Only the call of the roll probed for a hole. It spares a sender that has shown a sign of life, which the small start of an answer is, and it is not repeated for 10 s.

**Fix.** A read that has been silent for 2 s probes its own sender in both sizes. In six jobs of the finder's script no sender was then lost, and each took 1.00 passes. Three epochs of 2 s still took 14 to 23 s.

**Cost.** One more connection at a time to a sender that keeps a read waiting.

**Test.** `a_silent_read_finds_a_hole_though_the_roll_has_just_been_called`, in `corpus/src/sharing/peers.rs`.
