# Welcomes carried the drops

**Found by** a tester of the limits, by reading.

**How it showed.** With 48 machines, a million dropped samples and a port of 10 Mbit/s, a master that restarted sent 34.8 MB, and the next two epochs took 44 s. They now take 2.7 MB and 25 s, in one run each on four cores.

**Cause.** A welcome had the job's settings whole, with every dropped sample. So each new master sent every worker a list that it held already, or got again in the record.

**Fix.** Only senders are welcomed with the drops.

**Test.** `a_master_that_restarts_welcomes_workers_without_the_drops_that_their_records_have`.
