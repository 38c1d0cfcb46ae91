# Every manifest follows a takedown

**The problem.** Some rows are tied to a takedown [only by reading their file](one-test-for-the-same-sample.md#a-new-name-and-a-new-reading), and only `index` did that, for the manifest that it was making. So a takedown missed four others: a former manifest, the present one if it was made on a former one, one that replaced its own as it ran, and one whose `index` failed after the replacement.

**The rule.** Whichever of the two commands comes second makes the takedown hold.

- `index` keeps a new manifest of rows under its suffix first, then reads the takedowns, and then publishes it.
- `takedown` writes first, and then lists the manifests: those with a suffix, the present one, those with a suffix again, and those of added sources. It reads what each needs, and binds the rows that it finds by their ids there. With no `--corpus` it exits with 1 and asks for that.

So one of them always sees the other, whenever either is killed. A former manifest's file may have been renamed since. Then the takedown's own file is read the former way.

| option | why not |
|---|---|
| `takedown` looks at the manifest again after its 31 s | An upload can take longer, and `--no-wait` has no such time |
| A launch refuses a manifest that has not followed | That was [built and undone](one-test-for-the-same-sample.md#a-new-name-and-a-new-reading): it stops running jobs, which cannot read their way out |
| `takedown` waits for the lock of `index` | Hours, and a URL has no lock |
| `index` notes which files it has renamed | Stored manifests have no such note, and it needs every manifest in between |
| Note the corpus beside the manifest, to spare the flag | A path may differ between machines, and keys would go to a place that nobody has typed |

**Wrong guesses.** The journal had said that only a hash of each file could close the former manifest's case. The takedown's own file is enough, while it is there. And our first build trusted a former file by its name and size. Random histories with swapped names then took an innocent row down, so a file is now first held to its own manifest's hashes.

**Checks.** A history has six rounds. Each takes a row down on any manifest, then renames, swaps, copies, touches or grows files or changes the columns, and compares every manifest with the truth. Of 100, 7 went wrong before: 6 missed a row, and one is the first limit below. Of 800 now, none goes wrong but by the two limits. Two in five end early, as `index` refuses a key with new bytes. Most files have one size there, which is the worst case.

**Cost.**

- A takedown of rows opens every manifest that is set aside or added, so at a URL it downloads each once into the cache. It searches only those that have a file which its own lacks, and read one of the right size in another way.
- Shards of one size in a rolling window of partitions make it ask for `--corpus`, though the reading then finds nothing.
- At a URL, `index` uploads a new manifest of rows twice, and no longer uploads the former one. The copy with the suffix stays.
- A failed `index` leaves its draft under a suffix.

## Limits

- **Files that look equal swap names.** Under the chosen columns the corpus has the same keys and bytes as before, so the manifest has the same digest, and a job that began before the swap is the same job. Its hole cannot be filled again. The twin is a corpus whose two files were only touched. Trainers get the same bytes either way, or one equal sample less. The right row is down again once the columns tell the files apart.
- **The file is gone under both names.** The two manifests then share no hash, name or time. The twin is another file of that size, as in a rolling window. The command warns, and names the manifest.
