# Errors advised deleting a sound manifest, and flags that were refused too

Found by a tester of the guides. One `--source` too many gave "delete it and run `reshuffle index`", which undid the job's drops. A mixture's refusal quoted one source's inner flags.

**Cause.** Another corpus and a damaged file were one error.

**Fix.** `OtherCorpus` is an error of its own. Both errors quote the flags of the whole line, and name the sources.

**Test.** `test_a_mixture_with_a_manifest_is_told_its_flags_and_outlasts_an_absent_source`.
