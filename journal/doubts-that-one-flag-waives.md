# One flag waives every doubt, so that new checks can refuse

**The problem.** Two checks were known to be right, and had been undone: that a checksum file is [no sample](bugs/corpus/checksum-files-were-samples.md), and that a server's failure [does not mean "absent"](bugs/corpus/a-failure-hid-a-file-beside-the-shards.md). On new machines with no manifest, a stored job looks like a new one, so a new refusal stops it. The only way on was `--train-on`, which is part of the job's id.

**The choice.** `--trust-corpus` waives every `Doubt` and selects nothing, so it is in no id. The manifest keeps the waived doubt, and a new job without the flag is still refused. Both checks are now doubts. The made-up name that `look_for` asked for is gone: a failure that is the same for every path proved nothing.

An unanswered file is the one doubt that can end with no change to any file. So a manifest that was made beside one never passes for current, and the next start asks again. After the first file has failed for 3 s, the others get four tries each, or a deep URL would take a minute.

**Checksum lists.** A tester found that a list with the publisher's paths was passed over in silence, and a damaged shard passed. The options:

| for a list that | chosen | rejected |
|---|---|---|
| has other paths | match by the path's end, and refuse a mismatch | a warning: the damaged shard is still trained on. A refusal of the list: sound corpora stop |
| names no shard | a warning | a refusal: such a list is often that of the archive which was unpacked, and the flag would then waive all other checks |
| has a line that cannot be read | refuse if some shard has no checksum, else warn | always refuse: signed lists have such lines |

The cost is one false refusal: a list that names only `val/0.tar`, which is neither there nor excluded, beside another `0.tar`. The error quotes the line's name.
