# A list that could not be parsed counted as none

**Found by** a tester of the corpus's connectors, in 0.3.0.

**How it showed.** A card with a key twice or 150 aliases, or Energon's list with 1.1 million exclusions, held nothing out. Its test files were trained on.

**Cause.** Our YAML reader is stricter than PyYAML, and every failure to read or parse a list was taken for "no list". A list of over 64 MiB above the corpus was passed over too.

**Fix.** The reader's limits on length are lifted, the last of two keys wins, and only a card's `configs` are decoded. A list of any kind that still fails is refused.
Unrelated files are called `README.md` or `index.json` too, so these count as lists only if they have a list's keys. The error names an `--exclude` that works.
Beside a split that is named for training, any other now counts as held out, such as `B`.

Up to 0.5.0, a README above the corpus that might not be read was passed over. That is now [a doubt](../../denials-in-checks.md).

**Tests.** `test_an_unusual_card_holds_its_files_out` and `test_a_list_that_cannot_be_parsed_is_refused_with_advice_that_works` in `tests/test_corpus_checks.py`.
