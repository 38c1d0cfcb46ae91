# A node clung to a manifest or a scheme that was not its job's

Found by a tester of the core. Cases: `sender_keeps_a_stale_manifest`, `replacement_indexes_a_changed_corpus`, `damaged_manifest_ends_the_sender` and `replacement_forgets_the_scheme`.

**How it showed.** The job waited for ever, and no restart helped.

- The corpus had grown between two jobs. A sender on a machine of its own exited with 2 at each start, and was told to give the flags that it had.
- A master or sender was replaced while a stray file lay in the corpus. It stayed refused after the file was taken away.
- One byte of a sender's manifest was flipped, and the sender exited with 2.
- A job that had begun with `ring` went on under `--transport peers`. A master that lost its folder took `lookahead`, and so was another job's.

**Cause.** A manifest is only a cache, and a blank record only a guess. Both were taken for the truth about the job.

**Fix.** The job's digest decides. `remake` indexes again, hashing only the files that differ, and replaces the manifest only if the result has that digest.
The old one is set aside under its own digest, where its job's nodes take it back from. The first version of this fix did not do that, and a tester showed that
it took an earlier job's only manifest, which a corpus that has grown cannot give again (`sender_overwrites_manifest`, `guess_ignores_what_was_set_aside`).
A master has the digest in its record, and a sender gets it with its refusal (`Order::OtherCorpus`).

A master whose record is blank takes the digest, and the scheme unless one is named, from etcd or from sealed copies of most of its workers (`master_guess.rs`). It saves a blank record of that job
and starts again in the same process, so that the election knows nothing of this. Half or fewer have no say (`half_of_two_has_no_say`), or one leftover folder would choose a new job's shuffle. Nor has anyone under `reshuffle run`, whose launch decides.
`reshuffle up` takes the scheme from its workers' folders (`up_forgets_the_scheme`).

**Why half cannot have a say.** Take a job of two with `--scheme ring`. In one history the machine of the master and `w1` is replaced, and the new master is given no scheme. In another the operator ends the job, misses `w0`,
empties the other folders, and begins a new job with the default scheme. The same commands are run on the same disks in both, so nothing that the master hears differs: not the seal, nor that `w0` has run throughout.
The first needs `ring`. In the second that would give the new job an old one's epoch, and slices that it did not ask for. So the master waits, and says what differs. The same goes for a manifest.

**Cost.** A manifest that was set aside stays in the cache. A sender of the wrong corpus lists it before it exits. A blank master whose workers have another corpus lists its own again and again, for at most a tenth of its time, and answers nobody meanwhile.

**Tests.** `tests/test_replacements.py`.
