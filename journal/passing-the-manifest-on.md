# Passing the manifest on

## The problem

Every automatic sender listed the corpus and built the manifest for itself. A web server got 34 requests a shard from 32 machines. A new head, or the replacement of a master's machine, read the whole store for a manifest that the others had.

## The design

A sender's port gives out manifests (`corpus/src/sharing/manifests.rs`). None of the alternatives below was built, and no large manifest was timed.

- **A tree.** Sender *n* fetches from sender *n* / 2. From the first sender alone, 63 copies of 1.5 GB would take 76 s at 10 Gbit/s.
- **Bytes are passed on as they arrive.** Whole copies would take six transfers in a row, during which the last senders would seem to stand still. It also spares the protocol a state for "coming".
- **Whoever is not served within 3 s asks all at once,** and takes the first offer. So silent machines cost one wait together, and the manifest may begin at any sender.
- **Every entry's checksum is verified.** A damaged copy counts as no offer.
- **An edition, and not only a digest.** Mirrors are named by their files' stamps, which the digest leaves out. A sender that took an earlier manifest of a corpus with new ETags would miss all that it had just mirrored.

A sender that has only answered does not judge the corpus. It gives its share up if it has failed at a file that the asker then indexed, as behind a replica that lags.
