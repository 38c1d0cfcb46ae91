# A flipped bit on a control link stalled a job

**How it showed.** With no credentials, a proxy flipped a bit now and then in what the master sent to workers. After eight flips the job waited for good. Found by a tester of the core.

**Cause.** Frames have checksums and samples have hashes, but control messages had only TCP's, which is weak and which a proxy computes anew. Many a damaged message still parsed, and was obeyed.
No wrong slice was seen, but nothing ruled one out: the same messages name the epoch and the members.

**Fix.** Every message to or from a master or a launch's head ends in a CRC-32. One that fails it closes the link, as any malformed message does, and the next link starts from a whole state.

**Cost.** Four bytes a message, and version 21 of the nodes' protocol.

**Test.** `a_control_message_shows_any_flipped_bit` in `crates/wire/tests/versions.rs`.
