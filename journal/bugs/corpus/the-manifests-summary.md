# The manifest's summary was trusted too much, and too little

Found in the review of 0.1.0.

**How it showed.** A forged list of staged files made a sender unpack a file outside the corpus. An honest list of 600,000 was called damaged.

**Cause.** Only entries had their paths checked, and a summary could be at most 64 MiB.

**Fix.** The summary's paths are checked when it is opened, and only the file's size bounds it.

**Cost.** A damaged length can make a process read the whole manifest before it is refused.

**Tests.** `a_forged_summary_names_no_staged_file_outside_the_corpus` and `a_summary_may_list_any_number_of_staged_files` in crates/corpus/src/manifest/tests.rs.

**Cases.** `corpus/forged_manifest_path`, `corpus/too_many_staged_files`.
