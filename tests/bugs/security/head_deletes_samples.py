"""docs/security.md, not covered: a head that lies can have the launch's workers "delete their samples".

A head with the worker's key alone names a job id that it has made up. A machine that runs only a worker
deletes all that it holds, before any master has proved itself or said a word. The next launch pays a pass
over the corpus.

Cause: crates/cli/src/launch/mod.rs:74 calls folder.rs:94 (begin) on the head's word.
"""

from _rig import Launches, judge


def case():
    with Launches() as site:
        assert site.train(0, ("trusted", "other")) == [0, 0], site.log("trusted")
        before = site.samples_on("other")
        assert before >= site.samples // 2, before
        site.lead_as_a_liar(lambda start: start | {"job": start["job"] | {"id": [7] * 16}}, victim="other")
        after = site.samples_on("other")
        return after >= site.samples // 2, f"the machine held {before} samples, and now holds {after}"


judge(case)
