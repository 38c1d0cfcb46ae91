# A file with no spare stayed short of its slice

Found by a sweep of the simulation, as seed 30007200183. No real process was tried.

**How it showed.** Under `peers --spare 0`, a worker lost its disk while the job was heading for the rest of an epoch, of which it had no sample. Its trainers asked for their old slice, and it fetched the last sample of that for ever.

**The cause.** A file with much spare [does not follow small rises of its budget](../../three-steps-back.md#the-cold-epoch). Whether it had much was judged once, as the plan began. There was nothing to hold then, so no spare at all counted as much.
The budget rose by 161 bytes as the pinned samples' sizes became known, and the file did not.

**The fix.** That is judged whenever the file's length is.

**Test.** `a_file_with_no_spare_grows_for_what_trainers_pin_though_its_plan_began_with_nothing_to_hold`.
