# Writes followed another user's links

Found in the review of 0.1.0.

**How it showed.** Another user made `/tmp/reshuffle-job-4711/run-0` beforehand, with `launch.lock` as a link to the victim's checkpoint, and `run` emptied
that. A worker did the same through a link named `lease`.

**Cause.** Only the default `--dir` had its owner checked, and files were opened by path, following links.

**Fix.** `crates/folder/src/owner.rs`. A claimed folder and its entries must be ours or root's, and it is closed to other writers if it can be.
No name on the way to it may be another user's in a folder where anybody can write. Files are opened with `O_NOFOLLOW`, or unlinked and created anew.
Manifests, staging, credentials, reports and charts get the check of their path too. `deploy/train.sbatch` takes another name if its own is taken.
A trainer that is started regardless would have read from the other user's socket, so the client asks who listens, and refuses a user who lets it in otherwise
than through a group.

Three right uses would have been refused by a plain comparison of owners, and work: a team's folder above ours; a volume that is mounted into a
container with the host's owner; and a file system that gives our files to somebody else, which a short-lived file finds out.

A second look found more:

- Only writes were checked. Planted credentials were used, and `reshuffle credentials` even advised that; so were planted settings, and a planted manifest by `run` and senders.
  All are now checked where they are opened.
- Before Linux 5.8 `statx` does not tell of mounts, so a volume was refused. `/proc/self/mountinfo` stands in.
- In a user namespace root looks like any outsider, so its links, and a scheduler's folder above a job's own, were refused. A link now passes where only one user can write,
  and a folder if it is closed to us and leads to one of ours. An outsider gains by that only if we name a link in his folder, or have made a folder inside his by other means.
- Under umask 0 anybody could rewrite the job record.

A third: to a trainer of root's, or of one of the other user's groups, a planted socket has the same owner, mode and place as that of a real worker of his. No check can
refuse only the first, so the user has to say. Another user's socket is refused if its path has a name of another user's in a folder that is sticky and writable by all, unless
`RESHUFFLE_WORKER_USER` names him. That leaves alone a folder that systemd has made, a mounted volume and Kubernetes's `emptyDir` on disk, and `run` sets the variable.
Tests: `test_no_trainer_talks_to_a_planted_socket` and `test_another_users_worker_is_trusted_where_it_was_given_its_place_or_is_named`.

**Cost.** A colleague's folder directly under a place like `/tmp` is refused, since it cannot be told from a planted one. So is his worker there, until you name him. Whoever may rename things in a
folder above ours is still trusted.

**Tests.** `test_no_command_works_in_what_another_user_has_planted`, `test_no_output_follows_another_users_link`,
`test_a_trainer_talks_to_another_users_socket_only_as_one_of_its_group` and `test_a_worker_follows_no_link_named_as_its_lease` in `tests/test_other_users.py`; and there, one for each point of the second look.

**Cases.** `security/planted_dir_destroys_files`, `launch/foreign_dir_truncates_files`, `disk/lease_is_a_link`.
