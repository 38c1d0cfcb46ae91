# A flipped bit on a control link stalled a job

**How it showed.** With no credentials, a proxy flipped a bit now and then in what the master sent to workers. After eight flips the job waited for good. Found by a tester of the core.

**Cause.** Frames have checksums and samples have hashes, but control messages have only TCP's, which is weak and which a proxy computes anew. Many a damaged message still parses, and is obeyed.
No wrong slice was seen, but nothing rules one out: the same messages name the epoch and the members.

**Fix.** With credentials, TLS shows the damage. For jobs with none, every control message now ends in a CRC-32, and one that fails it closes the link, which is made again.
An earlier trial of the same cure went on through 200 flips in each of two runs. It was put off until version 21 of the protocol, since tests that speak these messages had to change with it.
CRC-32 was chosen over the frames' XXH3 because those tests find it in Python's standard library. The fuzzer makes the checksum good after each change, or it would never get past the parser.

**Test.** `a_control_message_shows_any_flipped_bit` in `crates/wire/tests/versions.rs`.
