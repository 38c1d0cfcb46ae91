# One folder outvoted a job's confirmed changes

Found by a tester of whole lives of jobs. In each case a launch served dropped samples, or was stranded. The tests are in `tests/test_changed_job_identity.py`.

| how it showed | cause | fix |
|---|---|---|
| One machine with a trial or a job that was given up made a requeue pass over the change files, or delete etcd's record. | Those had no vote once any folder had the name. | A job with changes there always votes. It beats what fewer than half of the machines hold, and ties with any other, which is a refusal. To let it always win would set a real job aside over a trial's drop. |
| `--new-job` deleted a job whose manifest a new head could not make again. | "Unexplained" counted as "another". | A job with changes that was never held to its manifest is unknown. |
| With a dropped file deleted, the same machines in another order were refused, or stood still. | Only the former head has the manifests. | A machine that cannot make them says so, and those that have kept them run the masters and senders. |
| A first name whose launch failed forgot the record in etcd. | The folders had the name before etcd did. | They note that until the launch has taken effect. |
| A first name that was refused stayed so after its advice was followed. | The master refused, after the folders had taken the name. | `run` refuses before. |
| After a trial under another name, or beside one of that name, a first name began without the unnamed job's drops. | Any name's adoption settled them, and unnamed folders never counted. | Only this name's does. Unnamed folders with changes cause a refusal unless they are outnumbered. |

A second tester found gaps in those fixes, which are closed too:

- A job with changes was passed over in a tie with a trial, or after its corpus had moved, and so never counted as unchecked.
- A former head with only the first manifest passed for one that has them all.
- Once the stand-ins had found that `--new-job` gives the job up, they kept its roles, so the new job had too few masters.
- A trial that was set aside took the manifest with it that the job was about to keep.
- `--new-job` wrote beside a shared manifest over any unnamed job's changes.

**Cost.** On machines that lack its manifest and cannot make it, a job with changes cannot be started over under its name. Each further name beside an unnamed job's change files takes `--new-job` once, or a copy of the manifest.
