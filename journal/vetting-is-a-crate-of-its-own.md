# Vetting is a crate of its own, and modules import in one direction

**Problem.** A design review found that `corpus` had grown to 21,000 lines, of which about 3,300 guess from names, lists and
counts whether a corpus is what the user means. Indexing imported those guesses, and they imported indexing. Ranged reads,
mirrors and views were about to be added to the same crate.

**Options.** Only the third was built.

1. Put vetting *below* indexing, on a new base crate of sources and formats. No caller would change, and none could forget
   it. But indexing would still depend on the guesses, and the judging of additions needs manifests, so it could not move.
2. Give `IndexOptions` an optional vetter. Every `..Default::default()` would then index unvetted, in silence.
3. `corpus` declares traits in `vet`, and `vetting` implements them. `IndexOptions` loses its `Default`, and the three entry
   points that take no options (`remake`, `index_the_oldest`, `check_files`) take the vetter. The compiler found the callers.

**What stayed in `corpus`.** The words for splits stayed (`split_names`), because class labels depend on them. So did the
records that say which files count (`records`, `tar_indexes`), and `Doubt`, which manifests store. A vetter still supplies
Energon's exclusions, the width of tokens and a part of the fingerprint, so a different vetter could give other manifests.

**What went wrong.** The first interface had one object for all later checks. It borrowed the listing, which then had to be
copied and kept while samples were read. The last check is now a closure that owns what it needs.

**Costs.** The traits are small, but `vet` also exports some 65 names with which the checks read files. The split added
lines, for the interface and a manifest of dependencies; nothing in either crate spoke only to old programs.
One thing differs: the survey of new files beside a stored manifest no longer looks for outer lists, whose result it never used.

**Check.** 358 corpora that the tests had left behind were indexed by the programs from before and after, with and without
`--trust-corpus`. All 318 manifests were the same, byte for byte. Of 398 refusals, 8 had other words; those that were looked
at had two faulty files, of which the faster thread names one.

**Circles of imports** among sibling modules, with re-exports followed. A child's use of its parent's type, as in
`impl Director`, is not counted.

| circle | broken by |
|---|---|
| `error`, `manifest` and the six modules between them | `cache` holds the user's cache folder |
| `index`: `held_out`, `listing`, `vetting` | the new crate |
| `manifest`: `bad_rows`, `earlier`, `format`, `parts`, `read`, `write` | stored types are in `format`; `read` chooses the version; `mixed` writes mixtures |
| `source`: `file_times`, `folder` | `without_blocking` is in `mount` |
| `source/objects`: `awaited`, `retry`, `source` | `probe` repeats another machine's request |
| `staging`: `erasure`, `folder`, `mirror`, `other_copies` | the erasure lock and a constant are in `folder` |
| in `master`: `advice`, `config`, `council`, `director`, `motions`, `requests` | `wording`, `wish` and `seals` stand below their users |
| `master/council`: `remote`, `roll_call` | `RollCall` is in `remote` |
| `master/director`: `callers`, `nodes`; and `delivery`, `legs` | `NodeHello` is in `callers`; `stopwatch` |
