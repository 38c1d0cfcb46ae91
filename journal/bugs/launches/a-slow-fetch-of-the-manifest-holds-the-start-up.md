# A slow fetch of the manifest holds the start up

**Found by** its author, by reading. **It is open.**

**How it shows.** On the head's state machine, one automatic sender fetches a manifest of 1.5 GB at 1 MB/s. After ten minutes the launch has not begun. It was not tried on real processes.

**Cause.** The head waits for an automatic sender as long as that gets on, and judges only its pace at the store.

**No fix was built.** [A fixed limit](../../shares-last-and-one-machine-asks.md#wrong-guesses-and-what-was-left-out) would cost a launch on slow ports all its senders. To compare the senders' paces would blame the wrong ones, since each passes the manifest on to two more as it arrives.

**Test,** expected to fail: `a_slow_fetch_of_the_manifest_does_not_hold_the_start_up`.
