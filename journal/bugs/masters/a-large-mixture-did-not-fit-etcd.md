# A large mixture did not fit into etcd

Found by a tester of the masters. Case: `a_large_mixture_never_begins_with_etcd`.

**How it showed.** With 64 sources the master stepped down for ever, with "request is too large".

**Cause.** The settings were 1.6 MB of JSON, and etcd takes 1.5 MiB.

**Fix.** A field of over 64 KiB is compressed. Splitting it would have lost the one transaction that makes a save atomic.

**Test.** `long_fields_fit_into_one_request_of_etcd` in `crates/shell/src/ledger/etcd/parts.rs`.
