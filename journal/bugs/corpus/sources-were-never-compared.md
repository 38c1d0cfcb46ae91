# A mixture's sources were never compared

**Found by** testers of public reports and of the clients, in 0.5.0.

**How it showed.** With `--staging` in one source's folder, another's staged copies became samples. A source inside another came twice, held-out files too. Tokens of two widths made one job, whose trainer read garbage.

**Cause.** Each source was checked only by itself.

**Fix.** The staging folder is held to all sources. A file in two of them, or two widths, is a doubt.

At first only sources with nested folders were compared, which missed a link from one into another. Now all local sources are, by where each file really lies. Two links to one plain file pass, since stores of blobs give all equal labels one target. That costs `index` one more `lstat` for each file of a mixture.

**Tests.** The tests of sources in `tests/test_nested_sources.py`.
