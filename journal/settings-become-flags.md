# Settings become flags

Every flag had to be settable from the environment and from one TOML file, while new flags were still being added.

| option | why not |
|---|---|
| clap's `env = ...` on each flag, and a serde struct for the file | Three lists to keep in step. A variable also counts as given, so `RESHUFFLE_WORKERS` would clash with `--members` instead of yielding to it. |
| Turn settings into clap's default values | A default neither satisfies nor silences a rival flag, and `--help` would print this machine's settings. |
| **Parse leniently, append what is missing as flags, parse again** | Chosen. One parser and one set of checks; rivals come from clap's own conflict rules. |

Only the last was built. `--etcd`, `--credentials`, `--insecure` and `--metrics` all landed after it, and became settings
with no change to it. Its cost is that clap blames a flag that the user never typed, so each added flag remembers its
origin, and the line reads ``error: `disk` in job.toml: invalid value 'lots' ...``.

**The nodes of `up`.** Removing `RESHUFFLE_*` from their environment would protect only the first start: an `argv` from
`cluster.json` is run again from any shell, where a stray `RESHUFFLE_DISK=1` would stop the worker. So the protection is in
the `argv` itself, as `--flags-only`.

**Unknown names.** The whole file is checked by every command, so a slip under `[worker]` is found when the master starts
and not on 240 machines later. Unknown variables are let be: `RESHUFFLE_SOCKET` is the Python client's, and users have
their own.

**A wrong guess.** The unit tests passed, and the first realistic file did not parse. It had `master = "head:7400"` at
the top and a `[master]` section, and TOML lets a name be a value or a table but not both. The flag now has the alias
`master-address`, the error says so, and a test runs a job from the very file that is shipped.
