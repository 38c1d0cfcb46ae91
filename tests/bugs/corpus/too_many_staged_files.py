"""docs/corpora.md: "Point `--corpus` at your data as it is", with no limit on the number of files.

With about 600,000 files of rows (here fewer, with long paths), indexing reads them all, writes the manifest,
and then calls it "damaged or cut short; delete it and run `reshuffle index`", which ends the same way. So
does every job.

Cause: the summary lists every staged file (crates/corpus/src/manifest/format.rs:60), and read.rs:160 refuses
one of over 64 MiB.
"""

from _rig import CONTROL, command, main


def case(root):
    folder, files = root.joinpath("corpus", *["d" * 250] * 14), 2_000 if CONTROL else 19_500
    folder.mkdir(parents=True)
    for number in range(files):
        (folder / f"{number}.jsonl").write_text(f'{{"id": {number}}}\n')
    done = command("index", root / "corpus", "--no-staging")
    said = (done.stdout + done.stderr).strip().splitlines()[-1].replace(str(root), "")
    return done.returncode == 0 and f"{files} samples" in done.stdout, said


main(case)
