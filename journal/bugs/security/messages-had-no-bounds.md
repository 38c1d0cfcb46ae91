# Messages to relays, senders, peers and a head had no bounds

Found by reading every message that a lesser role can send, after [those to the master](hellos-filled-the-masters-memory.md). Each was shown on its crate's rig, and not on processes.

| to | what had no bound | now |
|---|---|---|
| a relay or sender | A request for repair could list a million shards. A sender keeps 1,024 requests, so 2 GB | No more than a block has |
| a relay | A burst could name 32 million receivers | No more than a job has |
| all three | Any field that a message gains | 64 KiB, where it is decoded, unless `wire/src/bounds.rs` names another bound |
| a head | Each caller held 1 MB, or 32 without credentials | At most two callers of over 64 KiB for each machine. Silent ones and those with other settings go first |
| a head | 1,024 huge ids in `follows` or `given_up` crowded out the true ones, in every later launch | Ids beyond the launch's own are dropped first |
| a master | The names of guests whose commands had ended | Forgotten once they have gone |

One bound was too tight. With credentials an arrival could take 1 MB, but it has the job's record, whose drops may take 4 MB. No such job could be launched again. A record may now bring it to 8 MiB.

**Numbers that held.** `Consumed` and `Forwarded` are cut to what was sent. `CountTowards` counts only as the master's next serial. Tickets and probes are only echoed. `listed_by` holds a name for 5 s after its link's last word.
A relay's window ends at the 256 MiB that any link may have unsent. A peer may have four requests open, and three complaints mark it as slow for at most 80 s. Only senders and masters, which are trusted, get a word in at the sharing port.

**A wrong guess.** A head's words do not pile up while a machine indexes: it read 128 MiB of them as they came. So the bound that was written for that was taken out again.

**Tests.** `crates/wire/tests/bounds.rs` tries a long list at every place of every variant, so it needs no list of fields. The last three of `crates/launch/src/rendezvous/tests.rs`, and `tests/test_guests.py`.
