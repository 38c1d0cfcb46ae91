"""docs/promises.md: "Asking again for the current epoch needs nobody else"; "a trainer ... gets its epoch
again, and disturbs nobody".

While one local rank waits for the next epoch, another process calls reshuffle.connect().epoch(current), to
look at the slice. That wipes the waiting rank's request. All ranks then wait for ever, for a rank that is
itself waiting.

Cause: crates/node/src/worker/trainers/barrier.rs:58-60 forgets all asks when one names another number of
ranks; nothing puts them back.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import _rig


def main():
    import reshuffle

    with _rig.job(40) as (socket,), ThreadPoolExecutor(2) as threads:
        ranks = [reshuffle.connect(socket, local_rank=rank, local_ranks=2) for rank in range(2)]
        list(threads.map(lambda rank: rank.epoch(0, 60), ranks))
        early = threads.submit(ranks[1].epoch, 1, 25)
        time.sleep(1)
        if not _rig.CONTROL:
            with contextlib.suppress(reshuffle.Error):
                reshuffle.connect(socket).epoch(0, 3)
        try:
            ranks[0].epoch(1, 20)
            early.result()
        except reshuffle.Timeout as error:
            return f"both ranks asked for epoch 1, and it never came: {error}"


_rig.run(main)
