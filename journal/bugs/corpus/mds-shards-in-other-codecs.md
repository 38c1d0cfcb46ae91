# MDS shards in three of Streaming's codecs are refused

**Found by** a tester of the clients.

**How it showed.** Shards in `br`, `bz2` or `snappy` were refused, though the guide said that MDS shards need no conversion.

**Cause.** Whole files are unpacked only from gzip and zstd.

**Still open.** More codecs are a feature, and none has been tried. The error names the codec and the remedy, and the guide now does too.

**Tests.** `test_mds_shards_in_bz2_need_no_conversion`, which is expected to fail, and `test_mds_shards_in_an_unread_codec_are_refused_by_its_name`, in `tests/test_described_shards.py`.
