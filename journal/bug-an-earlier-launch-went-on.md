# An earlier launch went on beside the new one

**How it showed.** A machine left a launch and was launched with another. The old launch evicted it, and one epoch had two memberships.

**Cause.** Nothing asked or told the old launch, and it evicted by itself.

**Fix.** A folder remembers its masters. While one answers, the new launch waits, and `--replace` asks the old one to end. A launch of a fixed size with one
master and no etcd does not evict, so it stops even behind a cut, and is not waited for while it lacks this very machine.

**What is left.** With no etcd, a launch that evicts and is behind a cut sees exactly what it would if the machine had died, and must then go on. The new launch
sees exactly what it would if all the others had died, and must go on too. Launches that share no machine have nothing in common at all. No rule can stop one of
them without stopping it in the case for which it exists; etcd is the third party that can.

**Cost.** A fixed launch ends where it used to go on with fewer machines; `--masters 2` or `MIN:MAX` asks for that.

**Tests.** `test_an_earlier_launch_*` in tests/test_launch.py.

**Cases.** `launch/earlier_launch_goes_on`.
