# A worker's report steered terminals

Found in the review of 0.1.0.

**How it showed.** An escape sequence in one worker's reported problem reached other machines' trainers in `Timeout` and the progress line, where it could set the clipboard.

**Cause.** The master bounded the length of a caller's words, and only `status` took control characters out.

**Fix.** The master turns them into spaces where it takes the words in, so every reader is covered.

**Cost.** None.

**Tests.** `a_workers_words_are_passed_on_without_control_characters` in `crates/node/tests/hostile_reports.rs`.

**Cases.** `security/worker_steers_terminals`.
