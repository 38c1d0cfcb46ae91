# No greeting grows with the job

## The problem

[A large takedown kept relaunches from gathering](bugs/launches/a-large-takedown-kept-a-launch-from-gathering.md). The drop list was only the largest of several things that cost machines times a list:

| what | for each of 1,000 machines | when |
|---|---|---|
| the record | up to 3 MB, and up to 64 times that once unpacked | every dial |
| members, voters, and the launches that it follows | about 40 kB | every dial |
| the members in its start | 5 kB | once |
| the lost machines, each with the seconds of its silence | 10 bytes for each | every second |
| "412 of 1000 have" | one line | whenever a machine came |

## The design

- **A greeting names parcels by their hashes:** the record, and the lists. The head asks one machine for each that it needs, and another if that takes 5 s. The machines of one launch have the same lists, so the head keeps one copy.
- **The head needs a record only to pass it on,** to a machine that reads the corpus and has another. In a plain relaunch none crosses. It opens records in one case: to tell whether an unnamed job has changes that a named one lacks, if their marks differ and the strangers are enough to refuse the launch.
- **A machine that is in a launch already** is never asked for either, so a pause of the head costs one short greeting each.
- **A message on its way is a sign of life,** at both ends.
- **Names that count up are one entry,** a link carries only the losses that are new to it, and a line that counts machines changes only with the heartbeat.
- **The head decides less often in a large launch:** every 200 ms for 1,000 machines, where it was 20 ms.

## Figures

For 1,000 machines and a list of 2.9 MB, in the simulation (`simulation/scale.rs`), without heartbeats:

| | bytes on all links |
|---|---|
| a relaunch, which has started within 10 s | 2.1 MB |
| the same under a head with an empty folder | 8.2 MB, with two crossings of the record |
| a cut of 7 s around the head of a running launch | 1.2 MB |
| 250 machines fall silent over 25 s, and 44 s more | 4.7 MB, and 16.5 MB with whole lists of losses |

By arithmetic, the greetings alone were 3 GB in each of the first three.

On real links over loopback, with the head and 1,000 attendees as threads of one unoptimised process on four busy cores, all had started after 1.9 s. The whole process had 262 MB at most (`simulation/real_links.rs`, one run).

## What was not done

- **`long_caller_too_many` stays.** A greeting still has the user's line, which may be long, so the head must still bound what strangers make it keep. A caller's lists count towards that.
- **The head does not answer a link from its first byte.** A greeting is now about a kilobyte. And a machine closes its old link once the new one is answered, so the head would have seen it with no link while a slow greeting crossed.
- **Short lists are not sent inline.** That would save a round trip, but the path that matters would then run only in large launches.
- **The list of losses is not capped.** Ranks count the machines that are left, to tell whether torchrun can go on.
- A spare with an older record still shows all its drops to the masters, once.
