# Mirrors could take a pod's disk, or its memory

**Found by** a tester, as leads.

**How it showed.** In an `emptyDir`, mirrors left under 15% of the node's disk free, at which a kubelet evicts. On a tmpfs they took no heed of the memory that was left. Neither a real eviction nor a kill for memory was tried.

**Cause.** Room was judged by the disk's free bytes alone.

**Fix.** [The system is asked for those limits](../../limits-that-free-bytes-hide.md).

**Tests.** `test_mirrors_in_an_empty_dir_leave_the_kubelet_no_reason_to_evict` and `test_no_mirror_is_made_in_memory_that_the_machine_lacks`, in `tests/test_room_for_mirrors.py`.
