# A node's settings are its flags

**Problem.** A reviewer followed `--trust-hashes-for`: it was declared twice, turned back into text in two places, and parsed again. Each group of flags had a hand-written `to_args`,
and a flag that was missing there never reached its node, with no error. `run` edited its nodes' command lines by position, and `run` and `up` each had their own way to start and stop a node.

| option | verdict |
|---|---|
| write a settings file for each node | `argv` in `cluster.json` would name a file. People restart nodes with it, and edit or append flags there. |
| forward the words that the user typed, from clap's matches | Many values are not the user's: the scheme of a resumed job, absolute paths, a role's own credentials. Those would be edited as text again. |
| a derive macro of our own, or a crate that un-parses clap | A new crate to maintain, for what `Serialize` already gives: a struct's fields. |
| fill in the node's own struct of flags, and write it out in one generic function | chosen |

**Design.** `program/src/nodes/roles.rs` has the four structs, which are also the four commands' flags. `settings::words` takes a struct's values from serde, and each flag's name, order and delimiter from clap,
so nothing is spelled twice. A field that it cannot write is an error. Types that are stored in another form than they are typed, such as a duration, take `serialize_with = "text"`.
One `Supervisor` starts nodes, with a policy: `up` never restarts, and `run` does. It keeps settings and not text, so moving the head's address changes a field.

To add a flag that only passes through, put it in `JobFlags` or `WorkerFlags`, and use it in the node. `up` and `bench` gained `--own-spare` that way.

**What stays hand-written.** `Selection::to_args`, `CorpusSpec::to_args` and `Verdicts::to_args` are stored formats: the first is hashed into a manifest's digest, and the others are in job records.
A flag that selects samples must be added to those on purpose.

**Cost.** The change was meant to leave fewer lines, and added about 390 lines of Rust, 64 of them tests. The generic writer takes about as many as the functions that it replaced, and a struct literal takes more than a list of strings.

**Care.** Clap refuses a flag that is given twice, so a line must not gain flags that people append. `--transport relay` is still left out, and a flag with no value given is not written with its default.

**Flags of another transport** passed without a word, since `to_args` dropped them. They are optional now, so a job can see that they were given, and refuses them. `plan` does not, as it compares transports.
`--relays` and `--interface` are still taken everywhere: their help has always said that they apply where the transport needs them.

**Tests.** `program/src/nodes/tests.rs` parses a line for each role, and demands the same words back. `tests/test_node_flags.py` has the refusals.
