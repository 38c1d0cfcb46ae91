# A state forgot that samples were dropped

**Found by** a tester of the clients.

**How it showed.** On new machines, dropped samples were trained on if the state was loaded after `set_epoch`, or was a StatefulDataLoader's from an epoch's end or from spawned processes. A repeated addition resumed in another order.

**Cause.** The stamp was a count in a global variable, which only one path filled and only the next slice checked.

**Fix.** Each dataset stamps its states and checks its slices. See [the design](../../what-a-count-means.md).

**Test.** `test_stamps.py`.
