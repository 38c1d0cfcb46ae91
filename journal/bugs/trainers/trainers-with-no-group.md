# Trainers with no process group guessed

**Found by** a tester of the clients, and a tester of the known limits.

**How it showed.** With rounds they asked for different parts of an epoch, and hung. Under a hidden launcher each machine read the whole corpus.

**Cause.** Each decided alone whether to ask from its step. Launches were compared only in a group.

**Fix.** They ask for the slice that the state was saved in, which may cost the link its earlier rounds. The launcher's variables are compared with the launch's.

**Test.** The two tests of trainers with no group in `test_stamps.py`.
