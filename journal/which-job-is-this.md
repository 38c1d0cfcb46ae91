# Which job is this?

`run` decided that in four places, and "I could not tell" counted as "another job", whose data it deleted. Testers lost confirmed drops that way through a late machine, a slow clock, a half-written shard and made-up votes.

Now `Request::judge` gives one of three answers for each stored job: the same, another, or unknown. Only something that the user typed gives "another". `folder/clearing.rs` alone deletes, and every machine asks it.

## A folder that is outnumbered

A spare that was tested alone, and the one survivor of the real job among tested spares, look alike.

| option | outcome |
|---|---|
| delete the minority, as before | loses the survivor's job on a count |
| always refuse | breaks the promise that nothing needs cleaning up |
| set it aside, and refuse only if it has changes | chosen. It costs disk until the user deletes the folder |

## What was given up

A machine that missed a `--new-job` must still rejoin. A list of job ids would not do: going from seed 0 to 1 and back gives the first id again, and each job would list the other. So the list has launch ids.

## What cannot be told

- **A new unnamed job that is started by hand over an earlier one's folders, or beside its master.** Its empty master has the same flags and sends the same messages as the replacement of a lost master, and its empty worker the same as a wiped one. The promises require both replacements to be taken in, so [no rule can turn the new job away](a-new-job-with-no-name.md). `--job` tells them apart.
- **A wiped unnamed master whose corpus has grown** is just like a new job on the larger corpus. It stays refused until it is given the manifest.
- **A manifest that the files' times do not lead to.** The digest can confirm a subset of the files but cannot find it. The job is unknown, and the error names the file to give.
- **A launch that is cut off** looks like one whose machines have lost power, with or without etcd. With etcd its command is now [fenced](bugs/launches/a-cut-off-launch-overwrote-checkpoints.md). Without, it may still write a checkpoint. A marker beside `--manifest` would help there, and has not been tried.
