# A staged corpus was open to all

Found in the review of 0.1.0.

**How it showed.** Another user read the staged copy of a corpus whose own folder had mode 700.

**Cause.** Staging created its folder and files with the umask. Only a worker narrowed that.

**Fix.** A corpus's staging folder has mode 700 and its copies 600. One that exists is closed whenever a sender or `index` uses it, even if nothing
is left to stage. Nothing is staged into another user's folder.

**Cost.** Two users can no longer share a staged copy.

**Test.** `test_a_staged_corpus_is_closed_to_other_users_even_if_it_was_open` in `tests/test_other_users.py`.

**Case.** `security/staged_corpus_is_public`.
