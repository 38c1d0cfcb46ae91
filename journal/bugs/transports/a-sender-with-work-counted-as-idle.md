# A sender with work counted as idle

**Found by** the simulation, in seed 30007200004.

**How it showed.** Under `peers` with a cap, a pass in file order that may take 2.56 s took longer. One of three senders had all of it, and sent at a third of the cap for its first 0.4 s.

**Cause.** A sender with no segments yields its share for three weighings, of 0.1 s each. That ran on after it had been given some, so it shared the cap evenly with the idle ones.

**Fix.** A sender that has segments is not idle.

**What is left.** An idle sender that answers a fetch gets a full share for 0.2 to 0.4 s, and leaves most of that unused. It cost this pass another 0.2 s.

**Test.** `a_sender_has_the_cap_as_soon_as_it_is_given_a_pass` runs that job in 20 courses.
