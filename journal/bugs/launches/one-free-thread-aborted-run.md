# A shortage that left one thread free aborted `run`

Found by a tester of the fixes to automatic senders.

**How it showed.** Another program left the head one free thread for 8 s, and `run` died of SIGABRT.

**Cause.** The thread that asks the masters started a scoped one for each, which panics in a shortage.

**Fix.** One master is asked with no thread, and those scoped threads wait, as do the stores' client and a node's own. The planner's threads still do not.

**Test.** `masters_are_asked_in_a_shortage_of_threads` in `crates/shell/src/operator.rs`.
