"""Under `peers` with a spare of 0.1, short rows under a long path are sent from the corpus again in every
epoch.

Promise: "With `--transport peers`, no faults and a spare of 0.1 or more that holds any one sample, senders
send no sample after the first epoch" (docs/promises-in-detail.md).

Seen: 4 workers, 120,000 rows of about 150 bytes with keys of 85 bytes, no fault. In every later epoch
senders send 4 to 12% of the bytes that change owner, and the link carries about a thousand times what
`plan` says.

Cause: the index passes its allowance by about 20 bytes a sample, which is more than the spare's 15.
`Reservation::side_information_limit` and `needed_bytes` (crates/worker/src/cache/reservation.rs) take that
from the data file. The exchange is left with no room, so workers give up samples that others have yet to
copy, and repacks fetch what made way for them.

Control: the same rows in a file called `a.jsonl`.
"""

from _job import CONTROL, Job, main
from _rows import LONG_PATH, train, write_rows


def case(root):
    write_rows(root / "corpus", "a.jsonl" if CONTROL else LONG_PATH, 120_000, 150)
    job = Job(root / "run", 4, "--corpus", root / "corpus", "--transport", "peers", "--spare", 0.1)
    shares = [round(it["payload_bytes"] / it["uncoded_bytes"], 3) for it in train(job, 6)]
    return sum(
        share > 0.005 for share in shares
    ) < 3, f"of the bytes that changed owner, senders sent {shares}"


main(case)
