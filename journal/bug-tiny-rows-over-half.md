# Tiny rows cost over half

Cases: `shuffle/tiny_rows_over_half`, `shuffle/lane_restart_over_half`, and the last job of `shuffle/other_schemes_over_half`.

**How it showed.** Rows of 32 bytes cost 0.58 of uncoded in every epoch. Rows of 60 cost 0.54 when a lane restarted, and 0.55 under `lookahead`.

**Cause.** A ring of three carried three hashes of 32 bytes, and a plain row had a hash and a block to itself.

**Fix.** Whoever decodes a ring knows all its samples, and so can work out their hashes. So a block of samples of up to 128 bytes carries one BLAKE3 of those hashes, at full length. A step's plain samples of that size share a block of up to 8, and the hash. Rows of 32 bytes now cost 0.40, and of 60 bytes 0.30. The warning counts the heaviest restart.

What is left: a ring makes twelve deliveries for two rows, a hash and about 50 bytes of ids, keys, framing and addresses, so rows under about 23 bytes stay over half. Under multicast a datagram and six announcements come on top, and the line is at about 75 bytes.

**Cost.** Two new forms of block. A receiver hashes all of a block's samples, and hears plain ones that it does not want. One spoilt byte costs the whole block.

**Tests.** `test_tiny_rows_cost_at_most_half`, `tiny_samples_share_one_hash_that_no_wrong_byte_passes`.
