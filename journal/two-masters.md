# Two masters, and a master that is cut off

[One kind of ballot](one-kind-of-ballot.md) has since replaced this design.

**The problem.** At 6aa61e7 a master that heard of a higher term raised its own above it, on the theory that its record had been lost and that
the ledger would stop it otherwise. A file in its own folder stops nobody. Pause a master, start another, wake the first and restart one worker:
the job hung, or with a relay and a sender to hand both masters released epoch 2, under different memberships. And silence counted
while the master heard nobody, so the first worker back from a partition cost the other 29 their places. The simulation saw neither, since
all its masters shared one ledger and its judge never looked at an eviction.

## What had to hold

A replacement with no record must resume from the workers. So a master cannot tell from its own record whether it is the old one or the new,
and only the workers can decide. But a worker can come back wiped, or with last week's disk, and cannot tell that either.

## Options

| | why not |
|---|---|
| A master that hears a higher term exits | A replacement with no record hears one at once. And a master that hears of no such term goes on evicting. |
| Count names: act only while a majority is connected | A, B follow one master and C another. B is wiped and joins C, and both masters have had a majority. |
| The same, but restarted workers do not count | The old master releases, tells C alone and is cut off. A and B follow a new master, evict C and release that epoch again. Nobody forgot anything. |
| Durable votes, as in Raft | An old disk has durable votes too. It would also put a sync on every worker into every period. |
| Require etcd | Most jobs have one master and should need nothing else. |
| **Paxos on each release, with votes in memory and recovery from a quorum** | Chosen. It is Viewstamped Replication's way with forgetful replicas. |

## The design

Masters propose, and the members of the last release vote (`master/election.rs`, `master/quorum.rs`).

1. A master claims a term only once it hears a quorum. One that a few strays reach disturbs nobody, so a superseded master can stay up, and
   takes over again if the new one dies.
2. It gathers promises, has a quorum accept the latest proposal that any hello told of, and completes that release if there is one.
3. Each release is accepted by a quorum before it is saved or announced. That is one round trip, and no sync.
4. A worker that has restarted counts once it has answered in a round that a quorum answered too. After a power cut nobody counts, so
   all members together are a quorum as well.

Only releases are voted on. Two masters may hold different rosters, but only one roster is ever released. So a master with no quorum may
still serve the last release and fetch the next, and a restarted trainer can read while one machine of a rebooted cluster is missing.

Nodes whose master lacks a quorum keep their link, probe the other addresses, and move to a master that ranks higher. My first plan was
to have them dial the addresses in turn. With 240 workers and three masters none would ever have had a majority.

## Wrong guesses, found on paper

- *A promise is a promise.* C promises master 2, restarts, and is brought up to date by master 1 with A and B. Then B promises master 2,
  which counts C's old promise. So an answer counts only if the worker was connected when the round began: then all of a
  quorum were bound at one moment.
- *Heartbeats show a majority.* A master that wakes reads old ones. Evictions, and catching up, wait for a fresh round.
- *"Every member" means the roster.* A master evicts C. B goes to C's side, helps to release an epoch, is wiped, and returns. The first master
  now hears its whole roster. So an evicted member keeps its vote until the next release; only an operator can take it away.
- *Before the first release the roster can be the electorate.* Add two workers to a job of one, evict that one, and a replacement
  started with the old `--workers` needs only it. The first members vote on the first release.

## Found by the simulation

It now runs masters with a ledger each, partitions of over twice `--evict-after`, workers that change sides with wiped or old disks, and some
jobs of 64 workers. The first 3,000 seeds found two bugs in the new code:

- 18 seeds: a release was proposed while the quorum was silent, and put to the vote seconds later, when a member had been wiped.
- 3 seeds: a restarted worker was evicted while it waited for its dead predecessor's link to be given up.

Two planted bugs then went uncaught, so the judge learned to question each new term, and partitions were made long enough for both sides in turn to
evict and release. That found a third, in 1 seed of 4,000: a master that was paused as its majority arrived counted the pause as silence.

## Found by a reviewer, on real processes

| what happened | now |
|---|---|
| A job grew from two workers to eight. The first two were wiped and dialled a blank standby first, which took them for a new job, for good. | Nodes probe the other masters even under a quorum, every 10 s, and prefer the later release. Behind a partition this cannot be told from a new job; it is a known limit. |
| A folder left by an earlier run with the same corpus and seed knew a higher serial, and replaced a healthy leader's membership, with etcd too. | The first release fixes a random run id, and a folder of another run is refused. Refusing later serials while a majority is heard would not have covered two workers, or a power cut. |
| With the run id, a blank standby that had met such a folder refused the real workers when its turn came. | Until it has released an epoch, a master goes with the run that more workers remember. |
| A wiped worker reached only an old master for 2 s, took its old release, and told a trainer that its slice had expired. | Without a quorum, a restarted worker is directed only if it has no other master's address. That replaced the 2 s. |
| Two workers could reach both masters and two only the lower-ranked. Nobody moved. | After 10 s without a quorum, nodes try a master that still has workers of its own. At first visitors counted as such, and in 2 seeds of 8,000 two groups changed places for ever. |
| A sender that started while another job's master had the address stayed bound to that job. | A master with no release welcomes nobody until most of its workers have come. |
| `members remove` went to an idle standby while the leader was paused, and exited 0. | It fails. |
| With no `--disk`, two workers were evicted and the rest filled their file systems for good. | Workers report the room that they really have. |
| A worker that was added back was evicted 10 ms later, for its old silence. | Silence starts anew. |

## When etcd loses its data too

With a shared ledger a restarted worker counted at once, since the ledger knows every release. Seed 29533 wiped the ledger as well, gave two workers of three
old disks, and cut off the third, which alone knew the last release. The master took the two for a quorum, and released another epoch in its place.

| | |
|---|---|
| Never let the ledger vouch | Then etcd would not spare the operator after a power cut that one machine does not survive, which is its use. |
| Not while it is blank | A new job looks the same, and could no longer evict a worker that never starts. A snapshot is not blank. |
| **Not once any node knows a term or a release that it lacks,** until an election is won | Chosen. Senders and relays give it away too. So that workers can count then, they now catch up under etcd as they do without. |

That missed one witness, the master itself. A standby that finds etcd empty starts from its own copy, which may be 5 s old. With two workers on empty disks and the third
paused, no node knew better, so it evicted the third and released an epoch a second time. A copy that is ahead of etcd now counts as a node's word does.

What remains is in the known limits: etcd goes back, and the master's own copy and every node that it can hear have gone back at least as far.
That includes a second master that takes over after the first has put its stale copy into etcd, since the doubt is not saved.

## What it costs

- A worker that never starts is no longer evicted from a new job, since a blank majority could be a wiped one. The same goes for a
  machine that stays down after a power cut. `status` gives the command.
- Two workers never evict.
- Eviction now asks for disk for an unlucky slice, not the mean one: four standard deviations and the largest sample more.

## Since 0.1.0

Several of the limits above are gone: see [workers that had forgotten](bugs/masters/quorums-that-had-forgotten.md), [etcd after a loss](bugs/masters/etcd-trusted-after-a-loss.md),
[removing a majority](bugs/masters/removing-a-majority.md) and [one name that voted twice](bugs/masters/one-name-voted-twice.md).

## Two unreachable masters kept out a third

A leader that hears no majority offers its lead every 10 s, and the first standby to look takes it. In one test run, two masters that no node reached passed it back and forth three times, and the job waited for over 40 s.
A master that has led now waits 200 ms before it claims, so one that has not comes first.
