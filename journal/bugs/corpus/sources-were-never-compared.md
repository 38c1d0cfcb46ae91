# A mixture's sources were never compared

**Found by** testers of public reports and of the clients, in 0.5.0.

**How it showed.** With `--staging` in one source's folder, another's staged copies became samples. A source inside another came twice, held-out files too. Tokens of two widths made one job, whose trainer read garbage.

**Cause.** Each source was checked only by itself.

**Fix.** The staging folder is held to all sources. A file in two of them, or two widths, is a doubt.

**Left.** Sources that share files only through a link inside one of them are not compared. `test_no_link_puts_a_file_into_two_sources_unasked` shows that.

**Tests.** The other tests of sources in `tests/test_nested_sources.py`.
