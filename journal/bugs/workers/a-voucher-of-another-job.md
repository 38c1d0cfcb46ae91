# A voucher of another job passed wrong bytes

**Found by** a tester of the product's guards, in 0.3.0.

**How it showed.** Two jobs began on one corpus with one folder of credentials, and each added another source. A worker of the second
answered its peers with the first job's added samples and their vouchers. Senders confirmed them, and honest trainers read them with no error.

**Cause.** The vouchers' key came from the sender's key and the digest of the first manifest. Added samples get the next ids in every job,
so that digest does not say what such an id stands for. A label whose voucher matches is never looked up.

**Fix.** There is one key for each range of ids: the first corpus, each addition, and the validation split. Each is derived from the job's id,
that range's manifest, its first id and its source's name. No voucher holds for an id that the sender's job lacks.

One key over all additions would be simpler, but each addition would then void every voucher, and cost a lookup for each sample.
Workers keep vouchers only in memory, so stored disks and credentials are as they were.

**Test.** `a_voucher_holds_only_where_its_id_is_the_same_sample` in `crates/wire/src/voucher.rs`.
