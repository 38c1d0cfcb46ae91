# New machines forgot a drop

## The problem

Only a job's record holds `corpus add` and `drop`, and the job's id does not cover them, so that checkpoints stay valid. A launch on machines that were all new, with no etcd, therefore founded a job
with the same id and no changes. It took the old checkpoint, and trained on the dropped samples. Two `up`s with the same flags showed it.

## Options

| option | verdict |
|---|---|
| Put the changes into the id | Every change would void all checkpoints and disks. Not built. |
| Save them beside a `--manifest` URL | That would restore them, and also protect older checkpoints. But a change would need the store for its commit, and most jobs have no such URL. Not built. |
| A state notes how many samples had changed, and a job with fewer refuses it | Built. The count goes into the state's `job` field, since sharded checkpoints load only the keys that they expect. |

It counts samples and not commands, so several drops may be repeated as one. The count comes with a slice. So a state from before a change, or from the epoch in which it was made, cannot tell.
