# A worker turned ahead while its file was over the budget

**Found by** a sweep of the simulation, in seeds 5019 and 5052, before any release had it.

**How it showed.** A worker invited the next stream while its data file was still longer than a budget that had fallen.

**Cause.** A worker lets no stream in while it cuts its file back, but may hold its slice meanwhile. On a disk with slow syncs it then turned ahead to the next plan, and such a worker reports no limit on the goal's stream.

**Fix.** It turns ahead only after a report that lets the stream in.

**Test.** `a_worker_cuts_its_file_back_before_it_turns_ahead`.
