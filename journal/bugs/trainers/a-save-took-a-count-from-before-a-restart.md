# A save took a count from before a restart

**Found by** a tester of the Python client. 0.5.0 has it.

**How it showed.** Under `torchrun --max-restarts`, one rank was killed just before a `state_dict(consumed=)` that another had entered. The next save gave that other rank its old, higher count, and a resume skipped 16 samples.

**Cause.** Torchrun's store outlasts a restart. The keys by which ranks pair their saves had no name of the group, so the ranks stayed one save apart. The keys of loads and of shares had the same mistake.

**Fix.** `key_prefix` puts all three under the name that the group's ranks have agreed on, as the listener's were.

**Test.** `test_a_save_takes_no_count_from_before_a_restart`.
