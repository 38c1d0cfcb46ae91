# Masters of two runs did not name each other

Found by [a sweep of the simulation](../../making-forks-common.md), at seed 14390201673.

**How it showed.** A job was founded again after every record was lost, and an old disk brought the first run back. Each of two masters kept one worker, and `status` called the other missing.

**Cause.** One master's ledger held only the proposal of the new founding, so it followed the old disk. It reported that ledger, and so looked like a fellow to the other.
And it asked nobody itself, since its worker was no member of the old run.

**Fix.** A master also reports whether it follows another run, which counts only for advice. One that has left its ledger's run goes on asking the masters that its workers list.
The job still [waits for the operator](../../waits-that-keep-a-record-safe.md) to empty the folders of one run, as `status` now says.

**Test.** `masters_whose_workers_have_two_runs_name_each_other` in `crates/master/tests/founding.rs`. The seed had come to pass by chance. On the code of 0.3.0 it fails without this fix, and passes with it.
