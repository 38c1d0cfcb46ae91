# A look at another epoch dropped a loaded state

**Found by** a tester's reading of the code. It is open.

**How it shows.** A program loads a `Dataset`'s state from within epoch 1, calls `set_epoch(0)`, looks at a sample, and calls `set_epoch(1)`. That epoch is then whole, so 40 samples come twice.

**Cause.** A state holds until another epoch is named, since a program may go back.

**Why it stays.** A program that loads a state, starts over, and ends each epoch after a batch or two makes the same calls, and needs epoch 1 whole. To keep the state would make that one miss samples, where today the other repeats some.
A count of reads cannot part them, and each rank would go by its own. A refusal was not built.

**Test.** The expected failure `test_a_look_at_an_earlier_epoch_keeps_a_datasets_loaded_state`.
