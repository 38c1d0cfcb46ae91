# The drops of two sides made an impossible record

**Found by** the simulation, in seed 413181000330.

**How it showed.** `--force` split a job of two samples, and each side dropped one. Once they met again, the master proposed for ever, and no holder answered.

**Cause.** A master unites all confirmed drops, and did not check the result. Settings with no sample left counted as damaged, as do those with over 3 MB of drops. So holders refused the proposal, which the master had already saved over its own record.

**Fix.** Settings with no sample left are sound, and give empty slices, since both drops were confirmed. An operator's request to drop the last sample is still refused.
If the united settings are impossible in any other way, the master proposes nothing, and `status` says why. To go on would serve dropped samples.

**Tests.** That seed, and `crates/master/tests/united_changes.rs`.

**Cost.** A job whose united drops outgrow the record must begin anew.
