# Reading tar shards and S3 in place

**The problem.** People have WebDataset shards in a bucket and will not convert them. We must shuffle their samples one by
one, so each must be cheap to fetch alone.

## A sample is its run of tar entries, headers included

The other choice was to strip the headers and frame the fields our own way. That sends fewer bytes, but every client would
need our format, and the manifest would need a list of fields for each sample. A contiguous run is one offset, one size and
one ranged request; the hash covers the field names too; and Python's `tarfile` splits it.

It has a cost. Shards written by `tarfile` with fractional times, as WebDataset's are, carry a pax header for every entry. In
ours, a 100,000 B image and a one-byte class took 103,936 B, 3.9% more. For short texts the headers would outweigh the data.
If that case matters, compress or strip them in the sender and restore them in the worker; the manifest need not change.

We use the `tar` crate's header and pax parsers but not its iterator, which does not say where an entry's first header
begins, and takes a shard that stops between two entries for a whole one. We demand the end marker, and read on past it so
that shards joined with `cat` lose nothing. A stem that comes back later in a shard is an error: WebDataset would yield two
half samples, and we would have two samples with one key.

## What S3 taught us

The tests run against `s3s-fs` behind a layer that delays requests, and refuses, drops or cuts short one in four. We also
tried `moto` over TLS by hand, because it behaves more like Amazon. Between them, and from reading `object_store`:

| trap | what we do |
|---|---|
| `s3s-fs` ignores `If-Match`, and lists no ETags | compare each reply's ETag ourselves, and ask for the ones that a listing lacks |
| `object_store` lists the folder marker `a/` as an empty object `a` | ask for each empty object; a marker is not found |
| an empty object `a` beside a marker `a/` gave two samples with one key (found on `moto`) | drop repeated paths |
| a bucket may hold both `a.tar` and `a.tar/b` | refuse it, since keys could clash |
| a broken body is retried for a read, but not for a listing | retry the page |
| the default timeout covers a whole body | limit silence instead |
| a malformed endpoint, or a key with a line break, would panic inside the request builder | check the environment first |
| errors quote the reply, and Amazon's replies can echo the access key and session token | report only the status and the code |
| the default TLS provider needs cmake | use `ring`; the default has since been found to build without it, and is [back](a-cheap-data-path.md) |

Not measured: Amazon itself. The 4 MiB reads while indexing are a customary value, not a tuned one; the requests in flight
have [since been measured](a-store-that-answers-late.md). A listing is one chain of pages of 1,000 objects, so millions of loose objects will be slow to check; shards will not.

## Other stores

`gs://`, `az://` and `http(s)://` share all of S3's code but the client's set-up and the listing, so its retries, hedging and errors came with them.

- **A web server cannot be listed.** Parsing its HTML index was left aside: a page that is cut short or paged would drop samples with no error. So a URL names its files, with a range in
  braces as WebDataset's users write it, or the server speaks WebDAV.
- **A file or a folder?** Spark writes a folder called `x.parquet`. Asking the store would make keys depend on its answer, and a sender's start on its being up. So the URL alone decides, and a slash at its end means a folder.
- **Weak ETags,** which proxies give, satisfy no `If-Match`. There the time of modification stands in, and is compared in each reply.
- **By hand,** jobs on Parquet and on tar shards also ran from nginx, named by a range.
- **Not tried:** Azure's emulator, which is neither on PyPI nor in Debian, and any real cloud. So signing for Google and Azure rests on `object_store`'s own tests.
