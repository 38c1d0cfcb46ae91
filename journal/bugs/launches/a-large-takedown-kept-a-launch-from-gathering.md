# A large takedown kept a relaunch from gathering

Found by a tester of the system's limits, and confirmed on 128 separate machines.

**How it showed.** With a million samples taken down, 3 of 7 relaunches of 240 machines had not gathered after 45 to 100 s, and the head grew to 2.3 GB. A machine with a port of 500 kbit/s never joined. A pause of the head began the same storm in a running launch.

**Cause.** Each greeting had the machine's whole record. The head unpacked every drop list on the thread that sends the heartbeats, and a machine that heard nothing for 5 s dialled anew and sent it all again.

**Fix.** [No greeting grows with the job](../../no-greeting-grows-with-the-job.md).

**Tests.** `tests/test_large_takedowns.py`, and `crates/launch/src/rendezvous/simulation/scale.rs`.
