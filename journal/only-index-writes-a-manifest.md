# Only `index` writes a manifest

## The problem

Takedowns and changes lie beside a manifest's name, so that name must keep its meaning. Testers showed three commands that changed it.
A launch wrote a manifest at any URL that had none, so a typo was a first start. A node that restarted put its job's old manifest back. And `index` replaced a link.
Meanwhile a URL could not be indexed again, so once a bucket had grown, our own advice was another URL, where the takedowns were not.

## The rule

No other command creates or replaces a manifest that the user has named. `index` does so at a URL as at a path, and keeps the former one with a suffix.

## Options

| question | option | outcome |
|---|---|---|
| a first launch | only the head publishes | Not built. It stops a lagging sender, and leaves the typo |
| | a flag that lets a launch publish | Not built. It would stay in the script |
| | `index` first | Chosen. A launch of `true` still indexes on many machines, and `index` on the head then reads no shard again |
| a grown bucket | a new URL that is linked to the old | Not built. It needs a new kind of file, and two names to keep in step |
| | replace, and set the former aside | Chosen. It is the rule for paths, and needs no new format |
| `--view` on a grown bucket | view the manifest as it is | Not built. It disturbs no job, but a list of new keys would work at a path and fail at a URL |
| | index anew first, as at a path | Chosen |
| `index` at a link | write at the target | Not built. With `latest -> v1` that changes `v1` unasked |
| | refuse, and name the target | Chosen. An unchanged corpus passes, so views can be made |
| a launch whose manifest was replaced | follow the stored job to its suffix | Not built. All-new machines could not, so one line would mean two jobs. The refusal names the file |

A sender that finds its job's manifest elsewhere starts itself again. It used to find that at its usual path, and now hands the path to itself in a variable.

## What went wrong on the way

- The first version printed the name with the suffix before URLs led from that name to the takedowns. A test that followed the advice trained on a sample that was down, so the rule had to wait for [the door](one-door-to-the-manifests-place.md).
- It also replaced a manifest that another command had written while this one indexed. Now only the one that was there at the start is replaced.

## What it costs

- A new URL takes one more command.
- A URL is no longer written only once. Whoever indexes a grown corpus there, also with `--view`, makes jobs that began before give the name with the suffix. Machines that know the job say so. All-new machines begin a new job, unless the old one had changes, and its checkpoints then raise. That was already so for a path.
- Replacing uploads the former manifest again, and downloads both. It takes no lock: if two commands replace at the same moment, the earlier one's result is not kept.
