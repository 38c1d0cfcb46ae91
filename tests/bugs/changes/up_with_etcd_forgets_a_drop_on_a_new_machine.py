"""Under `up`, a drop that is confirmed with no warning is forgotten on a new machine, in spite of --etcd,
and even of --manifest.

Promise: "Give a job that may change `--manifest` or `--etcd`. Otherwise only its own disks know of a
change, and the command warns" (docs/recipes.md). A change that has exited with 0 is never lost
(docs/promises.md).

Seen: the same line on a new machine serves every dropped sample, and says nothing, for both of
- `up --job pretrain --etcd URL`
- `up --masters 2 --etcd URL --manifest FILE`, though FILE.change-1 is there.

Cause: `RunFolder::name_in_etcd` (cli/src/cluster/folder.rs) gives the job a random name in etcd, which
only its folder has, even with --job; yet `corpus::run` (cli/src/commands/corpus.rs) counts any etcd as
outlasting the machines. With standbys and no --job, `masters::job_name` (cli/src/cluster/masters.rs) files
the changes beside the manifest under that random name too.

Control: `up --job pretrain --etcd URL --manifest FILE`, with and without standbys.
"""

from _rig import CONTROL, ROOT, Refused, Up, cli, etcd, main, need, until, write_files


def check():
    names, url, seen = write_files(ROOT / "data", "s", 200), etcd(), []
    for number, flags in enumerate([["--job", "pretrain"], ["--masters", 2]]):
        manifest, is_pinned = ROOT / f"{number}.manifest", number == 1 or CONTROL
        cli("index", ROOT / "data", "--manifest", manifest)
        flags += ["--manifest", manifest] * is_pinned + ["--job", "pretrain"] * (number == 1 and CONTROL)
        line = ["--corpus", ROOT / "data", "--readers", 4, "--etcd", url, *flags]
        with Up(f"first{number}", 2, *line) as job:
            job.keys(0)
            said = job.drop(names[:10]).stderr
            print("drop:", said.strip())
            need(sorted(job.keys(1)) == names[10:], "the drop did not hold on its own machine")
            until(lambda: not is_pinned or (ROOT / f"{number}.manifest.change-1").exists(), "the change file")  # noqa: B023
        # With no --manifest, the documents allow a job that says that only its own disks have the change.
        is_stated = not is_pinned and "own disks" in said
        try:
            with Up(f"new{number}", 2, *line) as job:
                seen.append(0 if is_stated else len(set(names[:10]) & set(job.keys(2))))
        except Refused as refusal:
            print(refusal)
            seen.append(0)
    return (
        any(seen),
        f"of 10 dropped samples, a new machine served {seen[0]} with --job and --etcd, and {seen[1]} with standbys and --manifest",
    )


main(check)
