# Taking turns where locks are local or missing

**The problem.** Two machines shared a home folder on NFS with `nolock`. Both got the manifest's lock, appended to one checkpoint, deleted each other's drafts, and exited. Where `flock` gives an error, as on Lustre without `flock`, even one machine exited. A tester found both.

**Options.** Only the last was built.

- *A name of its own for each scratch file.* The checkpoint must have a known name for indexing to resume. Every machine would also read the whole corpus, and write its own drafts to the one shared disk.
- *Names by machine.* That does not help where there are no locks at all, and a requeued job would not resume.
- *A lease beside the lock.* All users of the lock are mended in one place, and one machine does the work.

**The choice.** A lease is a file that is created exclusively, and rewritten each second. A waiter takes it over after 20 s without a change. It is used only where `flock` is not known to reach all machines, so a restart on a local disk does not wait. The mount's type or options must say that it does, and a second lock on the file must really be refused.

Senders stage side by side under a shared lock, which a lease cannot give. So on such a mount a draft is deleted only after ten minutes without a write.

**What is left.** A holder that is paused for over 20 s can meet its successor. One of them then fails as before; checksums keep that from giving a wrong manifest. The tests play these mounts with a seccomp filter, and nothing was run on NFS or Lustre.
