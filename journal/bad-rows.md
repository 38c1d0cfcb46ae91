# Leaving out malformed JSONL lines

**The problem.** One bad line in a terabyte of JSONL stopped indexing, and the only ways on were to rewrite the shard or to leave all of it out.

**Where the limit lives.** Not in the selection: that is part of the job's id and of the manifest's name in the cache, so every later command would need the same N. It is an option of indexing, like the waiver of doubts. The digest covers the keys, and so the gaps.

**Where the rows are recorded.** Three places were weighed, and none timed.

| place | why not |
|---|---|
| a new field of the summary | fields are positional, so every manifest would change |
| among Energon's exclusions | those are an input of reading, and part of the hash by which a file's results are reused |
| a sealed list after the summary | chosen: with no bad rows there is no list, and the bytes are as before |

**Reading again** needs no list. A reader that has a manifest skips any malformed line, and the hashes judge the result. The list only says which rows pass without the flag when files are indexed again. The checkpoint's rows do not count for that, since a refused run leaves them there.

**What nearly went wrong.**

- The list of contents beside a staged copy numbers rows by their places. After a gap, an erasure would have zeroed the next row and left the dropped one. A left-out row now has an entry of size 0.
- A Git LFS pointer is three malformed lines. It is still refused as a pointer.
- The manifest that additions share can be made without a limit, for a job that has begun. So an addition takes its allowed rows from the job's manifests and from `reshuffle index`, and never from that one.
