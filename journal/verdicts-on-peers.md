# Every verdict on a peer lapses

## The problem

[One pause slowed a job until its relaunch](bugs/transports/small-packets-for-good.md), since one verdict was kept for good. These are all that a worker or the master keeps on a peer.

| verdict | kept by | how it lapses |
|---|---|---|
| small packets with one peer | the caller's shell | **It never did.** Now at the first probe that does not bear it out |
| small packets on all links | the shell of a worker or sender | **It never did.** Now likewise. Its links to relays and senders are then dialled again |
| an owner's lag, pause and time as busy | the caller | with the exchange |
| far slower than the others, or slow in the tail | the caller | It is judged anew at each poll, by speeds that end with the exchange |
| spared, as far behind with its own slice | the caller | with the visit. The owner's next welcome has a new figure |
| known to be slow | the owner, from three complaints | after 10 to 80 s. Complaints do not count meanwhile, so only new verdicts renew it |
| was given up, so gets less patience | the caller | at its first answer or new address. Patience is also whole again after 20 s for a holder, and 80 s for an owner |
| a holder was asked for a sample already | the caller | with the exchange |
| a peer's address | the master and each worker | at the peer's next report of another |
| silent (new) | the master and each worker | at the peer's next report, at any word from it, and with each new link to a master |
| a caller is idle | the owner | It loses only its place, and dials again |
| the exchange has stalled or trickles | the master | with the goal |
| a member holds the others up | the master | with the release. It is only shown |
| multicast does not arrive, or is forged | the worker | after 64 and 256 blocks |

One of the others fed itself for a while. A holder that was known to be slow counted as given up, so it got only 250 ms at the next visit, and missing those counted again. Now only lag counts.

## Why senders sent ten times as much

Small packets made a quarter of the owners slow, so they were spared or known to be slow. Their samples then go to a refill, whose one holder is the owner of the epoch before. That is again one of the quarter in a quarter of the cases,
and a slow holder is passed over at once. So up to a sixteenth of the corpus falls to the senders, and 5 to 6% did.

That is arithmetic, and no measurement. In the simulation, which has no packets, a pause of a quarter of 64 machines costs no byte from senders in the three epochs after it, and their periods are those from before.
So no state machine keeps a cause of its own. The simulation has no slow machines that would be spared, though.

## Small packets

A stall does not say whether a port drops large packets, or the peer is paused, cut off or busy. The options:

- **Let the verdict lapse after some time.** A real black hole then costs 8 s and most of a slice from the senders at each lapse. With epochs of minutes that is every epoch, until the time has doubled often enough. Not built.
- **Keep no verdict, and dial again with small packets after 2 s of silence.** Each exchange behind a black hole takes 2 s longer. Worse, a busy owner loses what it has on the way and gets small packets, which is how the bug fed itself. Not built.
- **Probe.** The shell dials the suspect with large packets, beside the links that work, and sends 16 KiB. The other shell sends them back, before any machine sees them. Only the symptom itself keeps the suspicion: the connection opens, and
  the message does not come back. A cut or a dead machine ends it within 4 s, since no connection opens. A paused process answers as it wakes, since the probe stays open until the next, a minute later. **This was built.**

One probe serves both verdicts and all roles, and no machine has a new message. A suspect whose process stays frozen keeps the suspicion for as long, since its kernel still takes connections.
For a peer that costs nothing. For a sender that the master went on listing through two stalls, all of the node's links stay small until that process wakes or ends.
