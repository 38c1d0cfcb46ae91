# A new master named a step that does not exist

**Found by** the simulation, in seed 308197001645. For a while the cause was unknown.

**How it showed.** In a job with rounds, trainers had jumped back to epoch 0, which was released early. The only member then came back on an older disk, at a master that had missed the jump. It never sent its needs, and the job stood still.

**Cause.** A new master that finds no course after an early release looks at the course before it. If that was no jump, [it takes it that steps led to the first round](../transports/rounds-were-sent-plain.md#a-release-that-another-master-began), and goes on with a step to it.
Here that course was from before the jump. For any other epoch the wrong guess costs only fetches. But no step leads to the first leg of epoch 0, and a worker ignores such a goal without a word.

**Fix.** The master never counts that leg as reached by a step, so it sends a plain stream. The rule is where the stream is chosen, and not in the guess, since a worker's saved course can name the same leg.
The simulation's judge now fails any directive whose goal no stream leads to, at once and not after two minutes of silence.

**Test.** `a_new_master_that_has_missed_a_jump_to_epoch_0_names_no_step_that_leads_there`, in `crates/master/tests/releases.rs`.
