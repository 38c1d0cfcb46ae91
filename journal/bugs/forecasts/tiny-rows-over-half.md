# Tiny rows cost over half

Found in the review of 0.1.0. Cases: `shuffle/tiny_rows_over_half`, `shuffle/lane_restart_over_half`, `shuffle/rows_below_their_labels`, and the last job of `shuffle/other_schemes_over_half`.

**How it showed.** Rows of 32 bytes cost 0.58 of uncoded in every epoch. Rows of 60 cost 0.54 when a lane restarted, and 0.55 under `lookahead`.

**Cause.** A ring of three carried three hashes of 32 bytes, and a plain row had a hash and a block to itself.

**Fix.** Whoever decodes a ring knows all its samples, and so can work out their hashes. So a block of samples of up to 128 bytes carries one BLAKE3 of those hashes, at full length. A step's plain samples of that size share a block of up to 8, and the hash. Rows of 32 bytes now cost 0.40, and of 60 bytes 0.30. The warning counts the heaviest restart.

Under multicast each ring still took a datagram and six announcements, so rows of 60 bytes cost 0.56. Now five rings share a block, each with its own hash, and those rows cost 0.36. A small corpus has too few rings in a segment
for that, so several segments go out with the last of them.

**The floor.** A ring makes twelve deliveries, so half allows it six rows, of which its packets take two. The other four must pay for a hash of 32 bytes, which no receiver can do without, and for three ids, sizes and keys, about 20 bytes
with short keys. That is 13 bytes a row, and addresses and frames bring it to 17. Under multicast each receiver also gets an announcement of 23 bytes, 16 of them a digest against forgery. Rings that share a block share those only as far
as they share receivers: the line is at 34 bytes with 8 workers, and about 55 with 240.

**Cost.** Three new forms of block. A receiver hashes all of a ring's samples, and hears rings and plain samples that it does not want. One spoilt byte costs the whole ring, or all plain samples of its block.

**Tests.** `test_tiny_rows_cost_at_most_half`, `tiny_samples_share_one_hash_that_no_wrong_byte_passes`, `each_ring_of_a_block_is_decoded_and_checked_by_itself`.
