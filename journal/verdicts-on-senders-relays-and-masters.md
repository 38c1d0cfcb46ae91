# Verdicts on senders, relays and masters

**The problem.** One pause slowed a large job for good, since a verdict on a peer never lapsed. So we read through all that any node keeps about a sender, a relay or a master. Those in bold did not lapse.

| kept by | verdict | lapses |
|---|---|---|
| any node | a master is silent, and avoided | after 1.5 s |
| | another master answers, hangs up or is silent | with the next probe, and once any master speaks |
| | a master is another job's | it is called again after 0.5 s, and the line goes with the next welcome |
| | a master has no quorum; another is worth a try | with its next standing; after 5 s |
| | a term is over | never, by design: that is the fence |
| worker, sender | a link is dead, or out of reach | it is dialled again at once, and any answer ends that |
| | a relay or sender is off the list | with the master's next list |
| | **links to it need small packets** | as for peers, with which it shares the mechanism |
| worker, relay | a sender brings nothing | after 32 requests, or with the link |
| | a sender is slow to answer | with its next answers, or after 10 s without work |
| worker | datagrams are forged, or do not arrive | after 256 and 64 blocks |
| | **the master holds an early start up** | [once it is back](bugs/transports/repeats-were-fetched-though-the-master-was-back.md). Our reading missed this one, and the simulation found it |
| relay | a sender is silent, or sits on a credit | it dials again; after 0.5 s |
| | it is slow itself, by the master's word | with the next word, or with the master |
| sender | a holder is lost | once it answers a call, made every second, or the master hears it again |
| | [links to another sender need small packets](black-holes-between-senders.md) | at the first probe that does not bear it out, made every 20 s |
| | a holder was lost three times while indexing | with that indexing |
| | a holder has no loose objects; a mirror failed or had no room | after 5 s; after 60 s |
| | its own reads fail, or a sample has changed | with the next read that succeeds, which it tries every second |
| | **its own reads may take long** | [after 8 minutes](bugs/transports/patience-with-reads-never-lapsed.md) |
| | it cannot send in file order | with the next welcome. Only a first epoch goes in that order |
| master | a sender or relay is gone | it calls again, and is new |
| | a sender is slow, may skip samples, or has had a chunk taken back | with the stream |
| | a sender leaves its share of the cap unused | within 4 s of using it |
| | a relay is slow | with its next load, whose lag is forgotten after 10 s |
| | a sender lacks the manifest | 10 s after its last call |
| | another master leads, is foreign or is silent | 2.5 s after its last answer. It is asked four times a second |
| | **it has been superseded itself** | [once a leader calls it](bugs/masters/a-former-leader-stayed-blocked.md) |

## Two leads that were no verdicts

**A lost share was read from the store in every epoch.** [Nobody mirrored it](bugs/corpus/repairs-read-the-store-without-end.md).

**Repairs in sound epochs after a pause.** A ring spans four epochs, so a worker that has missed packets lacks side information for as long. In a simulated job, a pause of a quarter of all nodes added 10, 4, 10 and 1% to four steps, and nothing to the eleven after them.
`a_pause_costs_bytes_only_until_its_rings_have_ended` holds it to that.
