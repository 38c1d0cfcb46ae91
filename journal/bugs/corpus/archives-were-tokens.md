# Archives were cut into tokens

Found in the review of 0.1.0.

**How it showed.** An `.npz` or `.npy.gz` of even size was trained on, byte for byte.

**Cause.** Only `.npy`'s magic was looked for.

**Fix.** A file that is named or starts like a compressed file, an archive or another format is refused.

**Cost.** A flat array starts like one by chance about once in a billion files.

**Tests.** `test_packed_tokens_are_not_cut_into_windows` in test_bad_files.py.

**Cases.** `corpus/tokens_from_an_archive`.
