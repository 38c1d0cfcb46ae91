# Credentials that are renewed

## The problem

object_store reads no file under `~/.aws`, so the docs told users to export a profile's keys. Those lapse within hours, and nothing can change a running sender's variables.
It also knows only two types of Google account, and called the others bad JSON, even for public data.

## Options

| option | for | against |
|---|---|---|
| Read the files ourselves | no new crates | roles, SSO and federation would be ours to keep up |
| `reqsign` | one library for both clouds, with few dependencies | not the vendors' own, so its chain may differ from their tools'. Not built |
| **`aws-config` and `google-cloud-auth`** | behave as `aws` and `gcloud` do | build time |

The 24 largest new crates took 106 s of compiler time in the dev profile, 53 s of it Amazon's. That was on 32 cores at a load of about 100, so an idle machine takes less. Most are built without optimisation.
There is still one rustls, on aws-lc: Amazon's library is given our HTTP client, and Google's uses the same reqwest.

## What we add

- Amazon's chain reads its files once, and caches nothing without a service's client. So `AmazonLogin` builds it anew for each renewal, and holds the keys until five minutes before they lapse.
- Keys in a file name no end. They are read again every five minutes, and when the store answers 400, 401 or 403. `ExpiredToken` comes with 400, and the reply to a HEAD has no body to say so.
- The default search for a region asks the metadata service. We take the region from the variables or the profile only.
- Both libraries quote replies in their errors. Only the status is passed on.
- Keys in the environment go to object_store as before, so no profile can change the region or endpoint of a line that works today.

`test_logins.py` changes the key under a running job for ten ways to log in, against mocks on loopback. None has been tried against a real cloud.

## A wrong guess

We took `GOOGLE_SKIP_SIGNATURE` to cover every request. object_store ignores it for a PUT, and so looked for the machine's account when it wrote a manifest. It is now given an empty token.
