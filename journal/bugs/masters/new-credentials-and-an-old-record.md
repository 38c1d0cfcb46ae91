# New credentials and a lost or old record

Found by a tester of the operator's tools. Cases: `rotation_forgets_a_change` and `restore_with_its_credentials`.

**How it showed.** A removal was confirmed before the first epoch. Then the credentials were replaced and the master's folder was lost, and the worker was a member again.

And a master that was put back from a backup, with the credentials of that day, turned all workers away. Its only advice was to empty their folders, which would have lost all that came later.

**Cause.** An unsealed copy with no release was taken to hold nothing. The second is as it must be, since the workers' copies look like forgeries, but the advice was wrong.

**Fix.** An unsealed copy with a change of members makes a master wait for `keep --force`, as one with a release does. The advice names the later credentials, or new ones, under which that command works.

**Cost.** That command.

**Tests.** `crates/node/tests/forgeries.rs`: `a_change_of_members_before_the_first_release_is_not_dropped_for_want_of_a_seal` and the one after it.
