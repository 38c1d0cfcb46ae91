# The manifest's place is in the record, and moves only when told

A job's place had four sources: its line, its record's `home`, its master's logbook, and the notes beside a manifest. It moved by inference. Testers moved jobs by accident in five ways, and each then missed takedowns: a restored ledger, an old script, a stale copy of an unmounted share, an upgrade, and a job without readers, whose `home` never followed.

Nothing at either place can show a move. A stale copy has every file that the original had, and an id in the manifest would be copied too. So `home` changes only under `--moved-from OLD`, where OLD is the present `home`.

| option | outcome |
|---|---|
| Take an absent former path for a move | What 0.5.0 did. An unmounted share looks the same |
| A variable on every machine | Tried before 0.5.0, and [taken back](takedowns.md#a-launch-that-leaves-its-manifest). It named no place, so it excused any |
| A command that closes the old place and marks the new | Not built. It needs to write at both, and two new kinds of file |
| A flag that names the present place | Chosen. It suits read-only places, and is inert once used, so an old script cannot move the job back |

## Details that took a second thought

- **The refusal comes at the first ballot, and not at the master's start.** The ledger may be from before the move, as on a restored disk, or on a head that missed a launch. A standby is refused once another master's ballot has shown it the record.
- **Another name for the same file needs no flag,** and becomes the `home`. Otherwise a link that was once given could never be deleted. Its takedowns are still compared, since some lie beside the link.
- **With no record, the flag names the former place.** At first only the record did, so new machines ignored the flag, though a move to another cluster is just that. They cannot know that the job has moved before, so they ask each time. A mark at the new place would spare them that, but it may be read-only.
- **The job's change files count, too,** since other machines may have confirmed a drop there. They are compared by what they drop and add, with the record and the new place together. To take them in, and not refuse, would pass a twin's additions to a job that moves to part from it. The note of the highest epoch is [carried over](bugs/changes/a-move-left-more-behind.md), since to compare it would refuse any copy that was made while the job ran.
- **A forgotten `--manifest` is named before any other advice.** That only replaces another refusal. One machine's record may be from before the job left its manifest, so it must not refuse a launch by itself.
- **A former place that fails is tried for 30 s.** To go on at once would let one denied request move a job to a copy that lacks a takedown. To refuse would need a second flag for every bucket that is gone. One whose manifest still answers is not gone, so that move is refused.
- **The flag alone leaves the job with no manifest.** We first made it require `--manifest`. But a job that was given one once, to recover, could then never be rid of it. A flag that was left in a line cannot do that by accident, since it names the place before the present one. No error advises it.
- **Records of 0.3.0, and of 0.4.0 without readers, have no `home`.** The master takes it from its logbook. We meant to write it into the record as that is converted, but the record is sealed, and workers have copies under the same number. So the logbook now keeps the job's place, and never a line's, or one refused start would wipe it out.
- **A master with no `--manifest` used to go by its logbook.** Under 0.5.0 that could be right and the record wrong, for a job without readers that was moved by hand. So one whose old folder has two places is refused until it names one.

## What it costs

Each move takes the flag once, also that of a stored job which is unpacked elsewhere. So does leaving out `--manifest`, which 0.5.0 allowed while there was no takedown. A move from a store that is gone takes 30 s, and so does each launch on all-new machines while the flag stays in the line.

## Limits

- Machines that are all new have no record, and take whatever place they are given, unless `--moved-from` names another to compare it with.
- So does an old job with no `home`, if its first master after the upgrade has a new folder and no etcd, and the job was started by hand or by 0.3.0. Nothing else has the place. Under `run`, each machine's note of its last launch has it from 0.4.0 on, and holds the line to it.
- After a move back, the first move's flag counts again.
