# Welcomes carried the drops

**Found by** a tester of the limits, by reading.

**How it showed.** FIGURES

**Cause.** A welcome had the job's settings whole, with every dropped sample. So each new master sent every worker a list that it held already, or got again in the record.

**Fix.** Only senders are welcomed with the drops.

**Test.** `a_master_that_restarts_welcomes_workers_without_the_drops_that_their_records_have`.
