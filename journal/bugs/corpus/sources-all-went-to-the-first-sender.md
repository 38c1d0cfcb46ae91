# Sources of one file all went to the first sender

**Found by** a tester of stores and mirrors.

**How it showed.** With eight such sources, four machines read 63, 0, 0 and 0 MB, and the first ended the launch for want of room.

**Cause.** Each source's deal began with no load on any sender.

**Fix.** A deal begins with the loads that the sources before it have left (`Sharing::after`). Each machine now reads 14 MB. A stored job's first launch stages the files again whose holders have changed.

**Tests.** `sources_of_one_file_each_are_staged_by_all_senders`, in `crates/corpus/tests/corpus/sharing.rs`.
