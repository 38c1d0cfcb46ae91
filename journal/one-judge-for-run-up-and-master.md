# One judge for `run`, `up` and `master`

[`run` had one function](which-job-is-this.md) that said whether a line means a stored job. `master` and `up` had their own. A line's settings were compared with a job's in three functions, and `up` had a fourth for the seed and the name. "Do these flags and this manifest give that job?" was written out five times. A new setting would have had to enter each of them.

## The design

`master/src/identity.rs` reads no file and no clock. It is in the `master` crate because the master's state machine asks it about every record that it is shown, and the other two commands already import that crate.

- `JobFlags::request` turns flags into a `Request`.
- A folder's note, a record or a worker's label becomes `Evidence`. What the manifest and the change files have shown becomes `Samples`.
- `Request::judge` answers: the same job, another, or unknown and why. `master/tests/identity.rs` has a table of 31 cases, each under the four rules below.

The commands differ on purpose in two ways, and both are inputs. `Insisted` says which settings the job must have, since a named master takes those that were left out from its record. `GivesUp` says which job the line may end:

| command | gives up |
|---|---|
| `master`, and `up` unless its workers are peers | nothing |
| `up` between peers | a job with another seed. If the user has named it, the line must have another name |
| `run` | a job that the line cannot have begun |
| `run --new-job` | any job, unless its changes leave open whether it is the line's |

A new setting of a job with readers goes into `GridKey` and its `admits`, and the judge needs no change. Any other goes into `JobKey`, `Origin`, `JobFlags::request` and `Request::shuffles_as`.

## It did not make the code shorter

The guess was that about 4,000 lines held three copies of one decision, so that merging them would delete hundreds. That was wrong. The decision is about 100 lines. The rest gathers evidence, and the gathering is not duplicated: `run` counts the folders of many machines, `up` has one folder that may be a copy, and `master` may wait for a worker to bring a record.

| | before | after |
|---|---|---|
| the files that decide, with the new one | 4,149 | 4,198 |
| `launch/src/job.rs` | 335 | 195 |
| `master/src/identity.rs` | 0 | 218 |
| all source, without the table's 81 lines | | 8 more |

The judge by itself added 73 lines. Deleting duplicates, and defaults that served only older versions of the meeting's protocol, took 65 away.

The evidence is also not all gathered before the first verdict. Checking samples may mean listing or hashing a corpus for hours, so `run` uses the cheap questions (`names`, `is_for`, `resembles`) to choose the jobs that it checks, and `up` refuses a wrong name before it indexes. Gathering first would change how long those take, and which error comes first.

These decisions remain outside the judge: the count of machines (`identify` in `launch/src/job.rs`), the choice of a manifest (`launch/src/manifest.rs`, `RunFolder::index`, `GivenCorpus`), what `--replace` may stop, and whether `up` can hand samples to a second job.

## Differences that look accidental, and were kept

- The change files may know an unnamed job that a named line could mean. `master` then founds nothing. `run` objects only if the files have no job under the line's own name.
- The change files may know the name only under other settings. `run` passes over that if a folder resumes the job, or under `--new-job`. `up` asks only if it may found a job, and `master` only when it must.
- If the change files' store is down, `run` and `master` wait, and `up` fails. `run` gives up on denied keys after 40 seconds.
- A master that looks in etcd for an unnamed job to adopt insists that its own line has no readers, but does not ask that of the record.
- `run` does not compare names in the judge, since each name has its folder. So a record in etcd under `--etcd-job` counts as the same job whatever its name, and only the master refuses it.
- `run` keeps a hard link to the manifest where it can, and `up` always makes a copy.
- The change files take `up-` and 16 hexadecimal digits for a made-up name also if a suffix follows. `up`'s take-over does so only without one.
