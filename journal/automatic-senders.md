# Automatic senders

## The problem

By default one machine reads the whole store, through one port. Epoch 0 ended after 32 s where a plain streaming loader needed 8, and more machines did not help.
`--senders N` divided the work, but it cannot be a default as it is: the user has chosen those senders, so any fault of one ends the launch. A machine with no access to the store, a small home folder, or a failed command would then break a line that works today.

## The choice

`--senders auto` keeps the one sender that the launch had, with all its rules, and adds up to 15 that the launch can do without. So the test of every case is simple: does the launch do what it would have done with one sender?

Under `peers` the limit [was later raised to 64](more-automatic-senders.md). Not every machine gets one, because every worker dials every sender, and each sender sorts and keeps the whole manifest. There is one sender with `--rate`, since that cap covers what senders send and not what they pull, and one for a folder, which other machines may lack.

| when | an automatic sender | then |
|---|---|---|
| before it arrives | lacks the sender's credentials, or cannot find a file in the store and read its first byte within 5 s | stays a worker. A listing alone was not enough: keys may list and not read |
| while indexing | meets any error, such as no room for the manifest or its staged share | withdraws. An error in the line or the corpus still ends the launch, since the master's machine meets it too |
| | waits 10 s for the store, or reports no progress for 60 s, after the needed machines are prepared | is dropped by the head |
| | finds other samples than the master's machine, also after a second listing | is dropped |
| while running | refuses to start again | is tried again for ever |
| | has its command fail, or its `run` break | leaves like a worker, unless it is the last sender |

## Options that were rejected

These were reasoned, and not built.

- **A fixed deadline for indexing,** such as twice the master's time. On a relaunch the first sender has its share staged and is ready at once, while a new machine rightly needs minutes. So the head goes by reported progress.
- **Numbering the senders anew after a withdrawal.** Files are dealt by the number of senders, so nearly all would move, and be read again. A withdrawn sender keeps its number, with port 0, and the others count it as lost from the start instead of after 10 s.
  At first a machine that *died* while an elastic launch indexed still changed the numbers. The head now remembers them from the moment at which indexing begins.
- **Letting all begin at once.** Machines that share a cache index under one lock. An automatic sender that took it and then stood still would hold the master's machine for ever. They now begin once that machine has reported its first progress. Their shares are indexed on request meanwhile, so this costs one round trip.
- **A sender for a machine that joins later.** It would have to index the whole corpus while the job waits, and has no share. Under churn the number of senders therefore falls towards one.

## Room for a share

A tester gave the head a large disk and the other machines small ones. Four jobs that worked with one sender then broke.

| the other machines | one sender | automatic senders |
|---|---|---|
| 1.75 slices for everything, Parquet | runs | epoch 0 never came: staged shares took the workers' room |
| 2.4 slices, Parquet, 3:4 machines | survives a loss | the eviction waited for an operator |
| homes of 2 MB | 1.0 passes | 4.5 passes for Parquet, 1.8 for tars |
| homes of 2 MB, `relay` | 18 requests | a request for each sample |

The cause was that a machine got its share before anybody had asked whether it fits. It withdrew only once a write had failed, and the worker's room was not counted at all.

Now each machine brings its room when it arrives. The first sender's machine sizes the shares for every number of senders, by the real deal, and nothing is read until it has.
The head takes the choice that lacks least room, and of several the one with the most senders (`launch/src/rendezvous/fit.rs`). One sender is always among the choices, and is the outcome if the corpus cannot be listed.
Without a manifest this costs one more listing, on one machine.

The other options were reasoned, and not built.

- **Each machine decides for itself.** A share's size depends on how many others take one, and every machine would have to list the corpus.
- **Withdrawing for want of room.** That keeps the numbers, so each withdrawal enlarges the other shares, and may cause the next. Choosing first gives an even deal among those that stay.
- **A share only where it fits, with no exception.** On equal machines that are slightly short, or that only seem so by the estimate, everything would fall to the first sender, which is then short by far more.
- **Deleting staged copies as mirrors are deleted.** A sender cannot read rows without them, and would stage them again at once.

A listing does not show how large staged copies and slices will be. We take 1.4 times the files, as for compressed text, and the head checks again by the manifest.
If a share then does not fit and the first sender can hold everything, all automatic senders go, and their machines delete the copies that are in the worker's way. That costs up to one more pass.

If no choice fits, the launch used to begin anyway. With equal disks of 1.3 or 1.75 slices the staged share was written, the worker then had no room for its slice, and the job waited for an operator for ever. One named sender on 4.6 slices did the same.
Each sender's machine now refuses to start its worker if the staged copies are what keeps a slice from fitting. It goes by the real free bytes and a slice's bare size, and not by the head's estimate, so that no job which could run is refused.

What is left:

- An automatic sender that withdraws for another cause, in a launch of fixed size, leaves its staged share to machines whose room was not checked for it. So does the first sender's loss under several masters, and a source that is added later is staged by all.
- A relaunch sizes the shares by the manifest, and so may choose other senders than the first launch did by its listing. Shares then move once.

A second rule was built at the same time, and lost (commit a9392742). It needed no listing: a machine qualified if it could hold its share of any corpus that the first sender could hold alone.
That fixed the tester's cases too, but a head with a very large disk then took the senders from machines that had ample room for the real corpus.

## A job that resumes

A tester found that every machine without the job's manifest indexed the whole store by itself on a relaunch: 3.0 to 3.7 passes from one sender to four, and 2.0 to 2.2 from four machines to six.
Such a machine must find out which files the job began with, and that search shares nothing. With `auto` as the default, every upgrade would have paid this.

A job that resumes now gets no automatic sender that it did not have, and both relaunches read nothing but the probes. A newcomer between two former senders takes a number and is withdrawn at once, so a replaced machine moves only its own share.
The other way is to hand the manifest over. It was not built: the newcomer would then still stage or mirror a share, and all shares would move, for a job whose first pass is mostly over. The price is that a job which began with one sender keeps one.

Shares used to follow the senders' numbers, and so the ranks. A relaunch with other ranks staged 0.7 of a pass again. A machine now remembers its share in `launch.json`, and the head gives it back (`launch/src/rendezvous/shares.rs`).
The share is apart from the sender's number, since sender 0 must stay beside the master: to sort the automatic senders by their former numbers would still have moved two shares whenever the head changed. The count of shares stays too, so a missing last machine moves only its own files.

## A slow machine

With one machine's link to the store 20 times slower, the tester's launch took 60 s against 15 s with one sender, and 93 s against 18 s without a manifest. Nobody took over its files while it indexed or staged.

Each machine now tells the head its bytes from the store, and the time for which it had a read under way. After 10 s of reading, a sender is dropped if the first would read all shares sooner than it reads one, and is at least four times as fast.
The dropped machine breaks off its reads and its answers, so the others go to the next holder at once. In `tests/test_slow_store.py` a share that would take 600 s costs the store at most that share again.

A tester then found that a machine which withdraws kept the mirrors that it had finished. It never gets the manifest, so no drop erased them. It now deletes its copies, unless another process uses the folder.
A machine that was killed while it indexed, and came back with no sender, kept its copies too. So the rule is now checked as each machine begins: in a job that can drop samples, a machine with no sender and no manifest of the job deletes the corpus's copies.
A sender's machine locks the folder before it reports that it is prepared, so a machine that shares the folder leaves it alone. That lock does not cross a network file system, so at first folders there were never deleted by this rule.

That left a leak, and a reader of the code found its twin. With locks that show to nobody, `tests/test_staging_on_a_network.py` reproduced both: a killed machine kept its copies, and a sender that withdrew deleted those of all the others.
A third case showed as we listed the ways to lack a manifest: a `--manifest` path that exists only on the head counted as having one.
Wherever the folder is not on a local disk, or its lock does not show, each user now also renews a lease there. Whoever would delete watches the leases until one changes, or for 20 s. Making room for another job's mirrors goes by the same leases.

| other option | why not |
|---|---|
| lock a file and not the folder | NFS passes that to its server, but `nolock`, Lustre's `localflock` and most FUSE mounts do not |
| have the head say which machines share a folder | it knows nothing of other jobs that use it |
| delete only when a drop is due | the sender may have ended by then, so a shared folder would be emptied at the end of each launch |

No real NFS server was tried. A machine that returns within a dead process's 20 s deletes its copies that much later, and no release waits for it.

Two other rules were considered.

- **A deadline from the time that the first sender took** was rejected. One large file, or copies that are already there, make that time say nothing about a link.
- **Taking over single files,** as the pass in file order does, would keep the slow sender. It was not built: the holder of a file would no longer follow from the deal, and every reader depends on that.

A holder that could not write used to decline its files, and each asker then read them for itself. That was most of the 4.5 passes with small homes. It now counts as lost, and the next holder reads them once.

## Figures

Four machines with ports of 500 Mbit/s, 396 MB of tar shards with samples of 110 KB, a store that answers after 30 ms, and no manifest. Three runs of each, in turn, with a development build on a shared machine.

| | the command starts | epoch 0 ends | store reads |
|---|---|---|---|
| `--senders 1` | 7.1, 7.4, 7.4 s | 14.6, 15.3, 15.7 s | 1.0 passes, 32 requests |
| `--senders auto` | 2.5, 2.6, 2.6 s | 8.2, 8.6, 8.8 s | 1.0 passes, 36 requests |

The cost in requests is each machine's probe, and its own listing and look for checksum files: 8 listings for 1, and 24 misses for 6.
