"""`corpus add` refuses a source's new shards, and says that one of the job's own is missing, though it is
there.

Promise: "`add` takes a new source, or the new files of one that the job has" (docs/recipes.md).

Seen: it exits with 2 and "... is missing; put it back" in each case, though no file is missing.
- "listed": the source has a list of its shards, which has been brought up to date. Here that is a card's
  `configs`; `sizes.json` and Parquet's `_metadata` do the same.
- "numbered": the job began on shards 1 and 2, and shards 0 and 3 have come since. So does the rest of an `-of-N`.
`--allow-missing-shards` gets past it, but also turns off the check for shards that are really missing.

Cause: `index_new_files` in crates/corpus/src/index/recover.rs indexes a second time with the job's files
in `left_out`, and that run holds just the new files to the lists and the numbering.

Control: the source has no list, and the new shards are 3 and 4.
"""

from _rig import CONTROL, HERE, begin, last_line, results, run, verdict, write_rows

folder, seen = begin(), {}
for name, later in {"listed": (3, 4), "numbered": (3, 4) if CONTROL else (0, 3)}.items():
    source, machine, read = folder / name, folder / f"{name}-machine", ["python", HERE / "_read_epoch.py"]
    flags = ["--job", "trial", "--source", f"web={source}", "--readers", 2]
    for shards, change in (((1, 2), []), (later, ["add", f"web={source}"])):
        for shard in shards:
            write_rows(source / f"shard-{shard:05}.jsonl", range(10 * shard, 10 * shard + 10))
        if name == "listed" and not CONTROL:
            paths = ", ".join(sorted(it.name for it in source.glob("*.jsonl")))
            card = f"configs:\n- config_name: default\n  data_files:\n  - split: train\n    path: [{paths}]"
            (source / "README.md").write_text(f"---\n{card}\n---\n")
        code, output = run(machine, flags, [*read, 0, *change])
        if [*map(len, results(output))] != [20]:
            verdict(2, f"could not judge: {last_line(output)}")
    print(f"{name}: {last_line(output)}")
    if code == 0:
        seen[name] = (
            "added" if [*map(len, results(run(machine, flags, [*read, 1])[1]))] == [40] else "unclear"
        )
    else:
        seen[name] = "refused" if "is missing" in output else "unclear"
verdict(
    1 if "refused" in seen.values() else 2 if "unclear" in seen.values() else 0, f"the new shards were {seen}"
)
