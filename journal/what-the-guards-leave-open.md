# What the guards leave open

[The guide](../docs/security.md#what-is-not-covered) states each of these, and each has an expected failure.

| open | why no check can close it |
|---|---|
| A holder of the workers' key takes the name of a worker that is down, and votes in it | A replacement with a blank disk must do so with no operator, and sends the same messages under the same key. It takes a key for each worker, which is a new kind of credentials |
| It makes up the record that a blank master believes after `keep --force`, or in the first launch under new credentials | Disks of 0.1.0 and 0.2.0, and those from before new credentials, have no seal that holds. Their true record is byte for byte one that the holder could write |
| It forges datagrams | Whoever can open one with a shared key can seal one. Hashes that come over TLS keep the bytes right. To save the fetch too takes a signature on each datagram. By `openssl speed`, a busy core checks 9,300 of Ed25519's a second, which is 13 MB/s of 1,400-byte datagrams, against 1,480 MB/s for AES-GCM. It was not built |
| Whoever may rename a folder above `--dir` is trusted | Trainers find their worker by that path, at any later time. To refuse such a folder would refuse Kubernetes' `emptyDir`, which has mode 777, and shared scratch disks |
| Metrics on loopback are open to all users | Health probes and Prometheus call as other users, with no key |
| Manifests keep dropped samples' keys and hashes | A job's id is the digest of just those, and each new machine checks it. Other jobs share the file, and have not dropped them |

## Two refusals that were weighed

**To believe an unsealed record only under a flag of its own.** The guide promises that a job resumes under new credentials, and the head of that launch may be a new machine. A plain launch would then be refused.
With the flag given, the made-up record would be believed as it is now, so the hole would only have another name. Instead, [a trusted machine vouches](bugs/security/a-launch-believed-a-made-up-record.md) that the credentials are new.

**To refuse a folder that anybody may rename, unless a flag allows it.** The guide promises that a mounted volume works, and that folders above `--dir` may be anybody's.
Every pod with an `emptyDir`, and every private disk with mode 777, would need the flag. Those on a shared disk would give it too, since they cannot set the sticky bit themselves. [No rule without a flag](what-a-launch-cannot-tell.md#a-folder-that-anybody-may-rename) tells the two apart.
So only [the worst that a rename allowed](bugs/security/a-renamed-folder-gave-trainers-another-worker.md) is closed.
