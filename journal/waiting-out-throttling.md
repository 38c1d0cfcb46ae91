# Waiting out a store's throttling

## The problem

object_store retries ten times, with pauses of at most 2 s, and never reads `Retry-After`. So 30 s of 429 during indexing ended a launch within 15 s.
And a sender, which has 512 requests in flight and tries for ever, sent hundreds a second to a store that had asked for five minutes of silence.

## Options

| option | why not |
|---|---|
| More retries and longer pauses in object_store | Each request backs off alone, and the header is still ignored |
| Sleep and resend inside the HTTP client | The request is already signed, and a signature lasts 15 minutes. A sender would also block, and `status` could not name the cause |
| **A gate in the HTTP client, and the waiting above the signing** | chosen |

Only the last was built.

## How it works

`Throttled` wraps every client, also those that fetch Amazon's and Azure's tokens, and keeps one state for each host in the process.
During a pause it answers requests itself with the store's last refusal. object_store uses up its retries on those, and `Retrier` then asks again, for indexing, or reports, for a sender.
When the pause ends one request goes first, so that 512 do not meet the next refusal.
With no header, a pause begins only after a second in which nothing was served, since S3 throttles one prefix while it serves others.

Other server errors are waited out only once the store has answered. Before that, a mistyped address looks the same.

| | before | after |
|---|---|---|
| a sender's requests from 5 to 15 s into `Retry-After: 300` | hundreds a second | 0 |
| `run`, with 30 s of 429 during indexing | exits with 2 | exits with 0, 31 s after the first 429 |

## Google's tokens

Google's library has its own HTTP client, so its requests pass no gate, and it repeats a refused one every 10 s.

| option | outcome |
|---|---|
| `reqsign-google`, which takes our client | read, not built. It ignores a file's `token_uri`, lacks the accounts of workforce logins, and keeps a self-signed token private |
| a forwarder on loopback, written into the account's URLs | not built: an `http_proxy` would then get refresh tokens in the clear |
| **drop the library's account for the pause** | chosen |

The library keeps the headers of the metadata service, so that pause is kept exactly. It throws away those of a user's or a federated login.
There we wait 10 s, send one empty request through our own client to read `Retry-After`, and keep that. With no header, the pause doubles up to five minutes.

**Left:** impersonation has retries of its own for a minute, and that one empty request may come early. And in the last four minutes of a token that is still good, the library hides its failures, and asks every 10 s.

An attempt failed. Built with `NeverRetry`, an impersonated account still made four requests in a pause of 12 s, in both of two runs: in google-cloud-auth 1.19.0, a private client inside has a fixed policy. Making that exchange through our own client has not been tried.

**A failed attempt at that.** We built the impersonated account with the library's `NeverRetry` policy. It still asked four times within a pause of 12 s: in version 1.19 that policy wraps an inner loop whose own is private.
The library gives out neither a token's end nor a failure to renew it, so the last four minutes cannot be seen from outside either. Both take a login of our own for each kind of account. The cost is early requests, and no failed job.
