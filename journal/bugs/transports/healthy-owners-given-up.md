# Healthy owners were given up

Found in the review of 0.1.0. Cases: `transports/capped_owner_is_given_up`, `transports/slow_steps_give_up_owners`.

**How it showed.** When a job under `--peer-rate` grew from 2 workers to 48, a third of the corpus crossed the link again. With steps of 11 s, senders began to send samples after ten minutes.

**The cause.** Every visit that ended early added a pause to its owner's lag. That included an owner that said `Busy`, having 32 callers, and one that hung up on a caller with no room to ask for anything.

**The fix.** Being hung up on while idle is no lag. Nor is `Busy`, for as long as the owner may need to pass its whole slice on: at half of the cap, and at 134 Mbit/s at most.
After that it counts, so an owner that only ever says `Busy` is still given up.

**What it cost.** Such an owner is given up later, by that time.

**Tests.** `an_owner_that_is_busy_with_other_callers_is_waited_for`, and the two after it, in `crates/node/src/worker/receive/peers/tests.rs`.

## An owner at its cap

Seeds 102390000047 and 102390000158, with no fault. An owner sent all that `--peer-rate` allowed, to seven callers. Each saw a seventh of that, took the owner for slow once the others were done, and turned to the senders.
The message that freed the owner's room was a receipt, which promises a durable copy.

No caller can tell a busy owner from a slow one, but the owner knows when its pacer holds it back. It now says so with each answer, and callers then judge it afresh. Samples that are left to the senders get a *waiver*, which promises nothing.
To hold the receipt back until they are durable was not built: where all disks are full, the room that it frees is what the copy waits for. Without a cap a busy owner can still be helped needlessly, which costs link bytes.
