# A record that can grow

**The problem.** Workers stored the job record in postcard, by position, and masters sealed those bytes. A new field would have broken every stored record and every seal.
So 0.4.0 made its two new fields serialize as nothing, and packed them into a trailer whose last string ran to the end. No field could follow that, and selections, changing mixtures, spares and sites all need fields.
The masters' JSON had names, but its checksum was taken over the re-encoded types, so a new field broke that too.

## What a seal covers

The record has two stored forms, MessagePack on workers and JSON in ledgers, and workers rebuild it from patches. So there is no one string of stored bytes to seal. These were weighed; only the last was built.

| option | why not |
|---|---|
| Seal the named encoding of today's types | A release that lacks a field drops it, and the seal fails. Reordering a struct breaks every seal |
| Keep the sealed bytes beside the record whenever they differ from today's encoding | It is the simplest, and covers old records too. But a record may hold 3 MB of drops. Twice that fits neither a worker's header nor a request to etcd, just when a job is upgraded |
| Send and store opaque bytes | Each release would cost every worker the whole record: 28 kB at 1,000 workers, in place of 148 bytes |
| A flattened map of unknown fields in each struct | Every struct literal changes, and a struct that is forgotten loses its fields in silence |
| **Seal the tree of stored fields, in one canonical encoding** | Chosen |

The encoding sorts fields by name, leaves out nulls, and is MessagePack, since the text that a JSON library writes for a float may change between its versions.
A reader finds unknown fields by comparing the stored tree with that of the types it has read, and keeps them as a list beside the record. A master drops them in its next ballot, since it cannot vouch for them.

That list opens a hole, which was seen before it was written: a worker could move a known field, such as the frontier, into it, and keep the seal. So a record with such a list must read back as itself.

Leaving out all empty values (0, false, no items) would have spared later fields their `skip_serializing_if`. But then a frontier of 0 and no frontier would have one seal. A pinned record in `crates/wire/tests/stored.rs` catches a field that lacks the attribute.

## Earlier records

`wire/src/legacy` has frozen copies of the old types. They become today's by the names of their fields, so a new field needs no change there.
An old seal is checked by converting the record back and encoding it as 0.4.0 did. The result must convert forward to the very same record; otherwise a worker could add a new field under an old seal.
Nothing marks a record as old. So a worker may rewrite its copy in the new format, the upgrade may crash before any ballot, and the seal still holds. 0.3.0 sealed the same bytes, with no trailer. Records of 0.1.0 and 0.2.0 never had a seal that a later master accepted.

Job ids hash chosen fields, and change files are JSON with a checksum of their own bytes. Neither changed. A trainer's lease still hashes `Release` by position.

## The roster

One map from name to entry replaces `members`, `removed`, `evicted` and `joinings`. A former member's state has a number that orders departures, since the oldest are forgotten first, and old seals cover that order.
A patch now carries only the entries that changed. It used to carry both lists of former members whole.
`Roster::members` stays as a derived field, since the planner wants a `Membership` in every turn.

## Sizes

Bytes, for a job with credentials, workers named `w0` and so on, and samples of one size. The time is that of encoding the record for a seal, in the development build, from one run.

| workers | on a worker's disk | the whole record on a link | proposing a release | its commit | µs for a seal |
|---|---|---|---|---|---|
| 3 | 217 → 579 | 601 → 545 | 148 → 148 | 107 → 107 | 2 → 24 |
| 240 | 6,882 → 7,620 | 6,559 → 6,977 | 148 → 148 | 107 → 107 | 32 → 345 |
| 1,000 | 29,267 → 31,180 | 26,319 → 28,257 | 148 → 148 | 107 → 107 | 123 → 1,339 |
| 3, sizes from 10 kB to 10 MB | 1,894 → 3,188 | 7,052 → 3,154 | 148 → 148 | 107 → 107 | 9 → 156 |

An epoch's ballot costs the link what it did. A master makes two seals for each ballot, so that is 2.4 ms more at 1,000 workers.
A profile of sizes has up to 16,384 runs, and names would be most of its bytes. So runs are tuples in MessagePack, which also halves the whole record on a link when sizes vary.
A worker keeps 32 KiB of headroom for its record on a full disk. The upgrade takes 2 to 3 kB of that at 1,000 workers, but a profile with thousands of runs can take more.
The header's limit rose from 4 to 8 MiB, so that any record that fitted still does.

## No more hellos in old versions

An upgraded worker used to [greet an old master](bugs/upgrades/an-old-master-evicted-upgraded-workers.md) in that master's version, so as not to be evicted. That code only spoke to old programs, and needed one more encoder for each release.
It is gone. The guide now says to stop the masters first, and a worker still names both versions when it meets an old one.
