"""The job's own shards do not exempt new ones from the checks of an addition."""

import hashlib

from recipes import refusal
from test_corpus_lists import write
from test_grown_corpora import shards
from web_store import serving


def test_a_gap_among_new_shards_below_the_jobs_is_refused(up, folder):
    write(folder, shards(*range(6, 12)))
    job = up(1, "--readers", 2, "--source", f"web={folder}")
    job.epoch(0)
    write(folder, shards(0, 1, 2, 4, 5))
    assert "is missing" in refusal("corpus", job.run, "add", f"web={folder}")


def test_a_new_shard_in_a_range_is_held_to_its_checksum_though_the_first_has_none(up, folder):
    files = shards(0, 1, 2, 3)
    files |= {
        f"{name}.sha256": f"{hashlib.sha256(it).hexdigest()}  {name}\n".encode() for name, it in files.items()
    }
    files["shard-0003.tar"] = files["shard-0003.tar"].replace(b"3-5", b"X-5")
    del files["shard-0002.tar.sha256"]
    write(folder, files)
    with serving(folder) as server:
        job = up(1, "--readers", 2, "--source", f"web={server.url}/shard-{{0000..0001}}.tar")
        job.epoch(0)
        line = refusal("corpus", job.run, "add", f"more={server.url}/shard-{{0000..0003}}.tar")
        assert "does not have the checksum" in line
