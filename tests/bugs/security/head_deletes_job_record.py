"""docs/run.md: with only the `worker` part on most machines, only a few are "trusted with everything";
security.md, the table of roles.

A head with the worker's key alone names a job id that it has made up. The trusted machine has just worked out
the true id from the corpus, and all the same deletes the master's job record and its worker's samples, and
starts from nothing.

Cause: crates/cli/src/launch/prepare.rs:181 (checked) never compares start.job with what it prepared;
folder.rs:97 deletes on that word.
"""

import json

from _rig import Launches, judge


def case():
    with Launches() as site:
        assert site.train(0) == site.train(1) == [0, 0], site.log("trusted")

        def holdings():
            status = site.run(
                "status", site.root / "trusted/run-0/master", "--json", "--credentials", site.keys
            ).stdout
            return json.loads(status)["epoch"] if status else None, site.samples_on("trusted")

        before = holdings()
        assert before[0] == 1, before
        assert before[1] >= site.samples // 2, before
        site.lead_as_a_liar(lambda start: start | {"job": start["job"] | {"id": [7] * 16}})
        after = holdings()
        return after[0] == 1 and after[
            1
        ] >= site.samples // 2, f"(epoch on record, samples on the disk) went from {before} to {after}"


judge(case)
