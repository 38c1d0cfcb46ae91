"""docs/security.md: "a worker's machine cannot run `members` or pose as a master"; promise 1: slices
"together are the corpus".

One hello with the worker's key "remembers" a release of epoch 1 among eight workers. The master saves it, and
the three real trainers get 3/8 of the corpus, while `status` lists the old members. It is tried under a name
that is no member, and then by a member with a later term.

Cause: crates/node/src/master/restore.rs:70 (restore_if_later) believes any higher serial, even while the
master leads.
"""

from _rig import CONTROL, Job, hello, judge


def attempt(name, later_by):
    def forge(told):
        members = job.names + [f"ghost{i}" for i in range(5)]
        release = {
            "serial": told["Standing"]["serial"] + 1,
            "epoch": 1,
            "checkpoint": None,
            "members": members,
        }
        state = {
            "spec": told["Welcome"]["spec"],
            "roster": told["Direct"]["roster"],
            "release": release,
            "jump": None,
        }
        return hello(name, told["Standing"]["ballot"]["term"] + later_by, None if CONTROL else state)

    with Job() as job:
        job.begin()
        job.lie_once(name, forge)
        is_whole, line = job.verdict(job.epoch(1))
        return (
            is_whole,
            f"after {name}'s hello, in epoch 1 {line}; status lists {','.join(job.status()['members'])}",
        )


def case():
    outcomes = [attempt("visitor", 0), attempt("w2", 1)]
    return all(is_whole for is_whole, _ in outcomes), " | ".join(line for _, line in outcomes)


judge(case)
