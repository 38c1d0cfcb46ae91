# Indexing in bounded memory

Indexing kept every sample in memory and sorted them there: 130 bytes each, so 260 GB at two billion. To check one touched shard, it read the whole manifest back
into memory, twice, and wrote it again. Ids and digests had to stay as they were.

## What we chose

- **A file's samples are a tally in memory:** a count, and a sum of hashes that does not depend on the order. Every check of "the same samples" compares tallies.
- **The samples go to the checkpoint,** which existed for resuming, in parts of 4,096. A part for each shard would not have done, since one token file may hold 100 million.
- **An external sort gives the ids.** Runs of four million go to a nameless file in pages. The merge reads pages in the order of their first ranks, sorts a million at a time on all cores,
  and carries over what is not below the next page. A heap over the runs would use one core; we did not build it.
- **The manifest's summary holds the tallies.** After a touch, that shard is read, the manifest stays, and the checkpoint stays to vouch for the new stamp.
  We did not append a new summary in place: a crash would damage what may be a job's only manifest.
- **A large synthetic corpus computes its labels.** Its ids are its files' numbers, so its slices differ. It is therefore only for jobs with readers, above 20 million samples, or on request.

## Figures

Single runs on a machine with eight times as much work as cores, so only memory and CPU time count.

| | 0.2.0 | now |
|---|---|---|
| 6 million token windows in two files | 879 MB, 52 CPU s | 737 MB, 31 CPU s |
| 10 million in 5,000 shards | | 650 MB, 40 CPU s |
| then one shard touched | | 20 MB, 0.1 CPU s |
| then one shard changed | | 630 MB, 48 CPU s |
| `index` of 16 billion synthetic samples | refused | 0.08 s |

The digests were equal for the 6 million, which take two runs, and for 90,000 compressed rows with a validation split.

## What it costs, and what is left

- A shard that really changed moves all ids, so everything is sorted and written again. Only that shard is read.
- `reshuffle index` no longer reads a large manifest's entries if nothing has changed, so it does not notice damage there. Senders do, and make it again.
- The list of files is still in memory. A corpus of tens of millions of loose files takes over 4 GB. From 20,000 files to 120,000, the peak rose from 66 to 209 MB. The checks of a corpus all search that list, so each would have to work from the disk.
  An attempt to shrink it instead failed. With one list of results in place of three, and no spare room in each file's parts, a million empty files took 547 MB in place of 712. The bound needs 200, and the bare listing, with paths of ten bytes, takes 150. It was not kept.
- Reading the files is [divided among the senders](shares-for-senders.md). The sort is not.
- `bench` with two billion samples went on adding up their labels for ten minutes after its workers had refused the job. It now stops.
