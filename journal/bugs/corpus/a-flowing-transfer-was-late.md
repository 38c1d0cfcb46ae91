# A transfer that kept flowing was given up as late

**Found by:** a tester of public reports. At 2 Mbit/s a manifest of 6.6 MB was cut after 20 s, without end. The same tester read that etcd's 2 s must do that to a record of a megabyte, and that 10,000 parts of 16 MiB cannot hold the largest manifests.

**Cause.** reqwest's read timeout runs from the start of a request, so it covers the upload. A call to etcd had 2 s for all of it.

**Fix.** Uploads have a client with no read timeout. While the body is being taken, the kernel ends a connection that stands still for 30 s. After that the store has the read timeout, and the time that up to 8 MiB in buffers take at 64 kB/s. So a store that takes a large upload and never answers is now given up after 150 s instead of 20.
The first try restarted a clock whenever a piece of the body was dropped. That never happened, since `object_store` holds all pieces until the last is taken.

An answer with all of a job's keys in etcd may be silent for 2 s at a time, and a request gets its size at 64 kB/s on top. Parts grow once 10,000 would not do. No real slow link to etcd, and no upload of that size, was tried.

**Test.** `test_an_upload_that_keeps_flowing_may_outlast_the_read_timeout`, `the_wait_for_an_uploads_answer_begins_once_all_of_it_has_been_taken`, `a_large_call_may_outlast_the_timeout_of_a_small_one`, `the_manifest_of_the_largest_corpus_takes_no_more_parts_than_s3_allows`.
