# Shares last, and one machine asks

## The problem

Every automatic sender worked out the job for itself: it listed the corpus, checked it and made the manifest. So senders were dear, and the rules around them were mostly about not making another.
[A newcomer never became one](bugs/launches/replaced-machines-never-sent.md), [one probe decided](bugs/launches/throttling-cost-a-launch-its-senders.md), [a new head dismissed them all](bugs/launches/a-new-head-dismissed-all-senders.md), and [a machine without the manifest read the whole store](bugs/launches/a-manifest-was-made-again.md).

## Two rules

**An automatic sender never lists, indexes or judges the corpus.** It answers for its share while the masters' machines do that. The first sender then names its manifest, and the others fetch it, stage their shares and say so. At the start each checks only that the manifest gives the head's job.
The first sender names it before it stages its own share, or with `--manifest` staging would take twice as long.

**The number of shares stays, and each goes to its last holder, or else to any able machine with room.** The head deals anew at every turn, in this order:

1. Last holders, with no probe. A share that an earlier head gave to the same `run` counts as the latest. One is passed over only if its staged copies cannot fit, and the first sender is better off.
2. The first sender, which takes another's share if none is free.
3. Machines that already stand in for a share in this launch.
4. For each vacant share, the able machine that lacks least room, unless the first sender would be better off with both shares.

A share that stays vacant is spread over the holders. If one of those has no room for its part, and the first sender can hold everything, that goes on alone.

This deleted `keep_numbers`, `to_prepare_for`, `has_indexed`, `add_none_on_a_resume`, and the dismissal of a sender that found another corpus.

## Figures

| | before | after |
|---|---|---|
| four machines, replaced one by one: staged copies on each | refused after two or three replacements | 6, 6, 6 and 6 after each of three |
| a relaunch that is throttled for 7 s | all exit with 2 | resumes, and reads nothing |
| the head restarts half way through indexing | three of three senders give up | none does; 1.05 passes |
| six machines and a copied corpus (with the checks divided among holders) | 7 passes | 1.00 |
| 32 machines on a web server: requests for each shard | 34 | 3.1 |
| the replacement of a master's machine | began after 30 s, read the whole store, ran no master | began after 3 s, read nothing, runs the master |

Each "after" is one run on one computer.

## Wrong guesses, and what was left out

- **The first version dealt once, and afterwards only filled vacancies.** The simulation failed 5 of 300 seeds: a last holder that came a moment after the deal found its share taken, or vacant and not its own. Dealing anew at every turn was also less code.
  Of 4,700 more seeds, three had a new head count one share just before a last holder came. One share now gives way. A larger number does not, since other machines may have read their shares by then.
- **Repeating the probe was not enough for a new job.** If the store throttles everybody, the shares would be counted just as it comes back. So if the first sender's own probe has failed, the others get 5 s more after the survey. An outage that outlasts those, under `--manifest`, still leaves a new job one sender.
  To wait until the first sender's probe passes would hang a launch whose keys may read and not list.
- **The first sender stays beside the master,** though a new head then takes a share from its holder if all are present. To move it would make the launch need a second machine.
- **A share that changes hands during indexing is read twice.** The machine that indexes keeps the addresses that it began with, and spreads those files over the other holders, whose room was not checked for them. The heir stages them afterwards.
- **[A slow fetch](bugs/launches/a-slow-fetch-of-the-manifest-holds-the-start-up.md) holds up the start,** as long as it gets on. A fixed limit would cost all senders on slow ports, and the master would deal the first pass without the late ones.
- **The replacement of a master's machine fetches only the first manifest.** We thought that it would index added sources again. But under `run` an addition needs `--manifest`, beside which its own manifest lies, and in a test the replacement read nothing from the store.
- **An automatic sender that loses its copies on a full disk is still started again without end.** Measured on four machines: one epoch waited 10 s, the others read its share once, and six more epochs took 0.3 s each. To stop it for good would be a verdict that never lapses. The next launch deals its share by room. A test shows that those starts, which end up 5 s apart, read nothing, and that the sender is back once it has room.
- **The fallback that leaves the master to a machine with the manifest stays,** for machines that cannot reach each other's ports before the start.

## Cost

Every machine with the sender's credentials now listens on one more port while a launch of several gathers, also with one sender. A machine that reads the corpus keeps it for the whole launch.
