"""Under `peers` with a spare of 0.1, short rows under a long path come from the corpus again after some
epochs.

Promise: "With `--transport peers`, no faults and a spare of 0.1 or more that holds any one sample, senders
send no sample after the first epoch" (docs/promises-in-detail.md).

Seen: 4 workers, 120,000 rows of about 150 bytes with keys of 60 bytes, no fault. From about the tenth
epoch, senders send 2 to 4% of the bytes that change owner.

Cause: a full disk cuts the rows into four pieces or more, and the index nears its allowance. The data file
gives way in mid-exchange (`Reservation::finish_room_check`, crates/worker/src/cache/reservation.rs), at the
expense of samples that others have yet to copy.

Control: the same rows in a file called `a.jsonl`.
"""

from _job import CONTROL, Job, main
from _rows import LONG_PATH, train, write_rows


def case(root):
    write_rows(root / "corpus", "a.jsonl" if CONTROL else LONG_PATH[-53:], 120_000, 150)
    job = Job(root / "run", 4, "--corpus", root / "corpus", "--transport", "peers", "--spare", 0.1)
    shares = [round(it["payload_bytes"] / it["uncoded_bytes"], 3) for it in train(job, 14)]
    return sum(
        share > 0.005 for share in shares
    ) < 3, f"of the bytes that changed owner, senders sent {shares}"


main(case)
