# One door to the manifest's place

## The problem

Six files resolved links, and each decided by itself what "absent" meant. A master had a cheap look, which asked for the next number, and a full one each minute.
Testers found a dozen ways in which a confirmed takedown or drop passed for absent: a number that was used again, a repointed link, a denied GET, a cached 404, a missing manifest.

## The rule

`side_files` is the only module that resolves a name or asks about a file beside it. A file is found, or shown to be absent, or the answer is an error.
There is one kind of look. It resolves names afresh, takes every file's version, asks by name for the next file and its witness, and then for the manifest. It reads only what has changed.
Both series are written by one `append`, which first tries the store.

The answer is a `Result<Option<_>>`, and no type of its own. The only other way in is `glance`, which proves no absence and is used only to find more files.

## Options

| question | option | outcome |
|---|---|---|
| what a look compares | the last file too | A reviewer's case rewrote the series with the same last file, and it was still missed after 140 s |
| | every version | Chosen: one listing, or a HEAD for each file, 32 at a time |
| a denied HEAD | always demand the witness | Keys that may list, but not the whole bucket, would pay three rounds for each look |
| | a listing that lacks the file settles it | Chosen, for both series |
| gaps, with no listing | prove each of the next eight absent | Built first. A fault at each request of one `open` in turn took 220 s |
| | one round for those, and the proof only for the next file and its witness | Chosen |
| a cache that ignores `no-cache` | treat it as an outage | Built first. `open` then waited for ever |
| | ask again with a unique query, and refuse if a missing file still has an age | Chosen. A file that is served from a cache is accepted, so that a manifest can lie behind a CDN |
| a web server | always a draft and MOVE | It would refuse servers that have atomic conditional PUTs and no WebDAV, such as a bucket's plain HTTP address |
| | a conditional PUT only where MOVE gets 400, 405 or 501 | Chosen. A MOVE of a file that does not exist finds that out, and leaves no draft behind |

## Wrong guesses

- That a job should go wherever its link leads now. [That lost a takedown and a drop](bugs/changes/a-link-took-a-job-along.md).
- That a listing for a file's whole name shows that file. The client for Azure leaves it out, so a denied takedown was "missing". The listing is now for the name without its last character.
- That a look should stop at a missing manifest. A manifest that has moved without its takedowns must be noticed, so the files are still read, and then the look fails. None is written back or forgotten meanwhile, since the place may be a bare mount point.
- That keys which see no witness see nothing. They may see the first takedown, and `RESHUFFLE_NO_TAKEDOWNS=1` must not hide that.

## What it costs

| | before | now |
|---|---|---|
| a look in a bucket | 1 request | 4, in three round trips |
| with no listing | 1 | 3, or 5 on a web server, and one for each takedown |
| with keys that are denied missing files too | 3 | about 14, and 0.3 s |
| a write to a web server | 1 | 3 |

Drops and additions now need conditional writes or hard links.

## Not closed

- Apache checks `Overwrite: F` and then renames, which leaves a moment between the two. It used to be a whole upload.
- A WebDAV server on which MOVE is switched off gets the conditional PUT, with its window.
- A cache that gives no `Age` and ignores queries, and a mount that caches listings, delay a takedown.
