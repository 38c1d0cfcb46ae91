"""Promise 1: slices "together are the corpus"; the barrier: "An epoch is released once every member has asked
for it".

One hello with the worker's key claims to have accepted a proposal, of epoch 1 among eight workers. The master
has the honest workers vote for it, and releases it. No job record is forged. It is tried by a non-member in
the leader's own ballot, and then by a member in a later one.

Cause: crates/node/src/master/election.rs:185 (merge_votes) takes `accepted` from anybody, in any phase.
"""

from _rig import CONTROL, Job, hello, judge


def attempt(name, later_by):
    def forge(told):
        ballot, members = told["Standing"]["ballot"], job.names + [f"ghost{i}" for i in range(5)]
        ballot["term"] += later_by
        release = {
            "epoch": 1,
            "checkpoint": None,
            "members": members,
            "uncoded_bytes": 0,
            "run": told["Direct"]["roster"]["run"],
        }
        accepted = {"ballot": ballot, "serial": told["Standing"]["serial"] + 1, "release": release}
        return hello(name, promised=ballot, accepted=None if CONTROL else accepted)

    with Job() as job:
        job.begin()
        job.lie_once(name, forge)
        released = job.status()["epoch"]
        is_whole, line = job.verdict(job.epoch(1))
        return (
            is_whole and released == 0,
            f"after {name}'s hello, with no trainer asking, the last release was epoch {released}; "
            f"in epoch 1 {line}",
        )


def case():
    outcomes = [attempt("visitor", 0), attempt("w2", 1)]
    return all(is_whole for is_whole, _ in outcomes), " | ".join(line for _, line in outcomes)


judge(case)
