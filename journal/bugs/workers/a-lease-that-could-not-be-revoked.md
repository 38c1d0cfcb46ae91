# A lease that could not be revoked

Found in the review of 0.1.0. Case: `disk/expired_slice_on_read_only_disk`.

**How it showed.** After a worker's file system had turned read-only, the slice of the last epoch could still be read in the next.

**Cause.** A failed write of the lease file was taken for done.

**Fix.** The write says whether an old lease may be left. If so it is tried again each second, the master does not hear of the request, and `status` and the trainers are told why.

**Cost.** The job stops an epoch sooner on such a disk.

**Tests.** `test_no_epoch_is_released_while_a_lease_cannot_be_revoked`.
