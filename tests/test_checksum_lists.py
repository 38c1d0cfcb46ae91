"""Files of checksums are used however they name the shards, and are never passed over in silence."""

import hashlib
import json
import shutil

import pytest

from recipes import launch, refusal
from test_bad_files import tar_of
from test_bad_input import assert_refused
from test_corpus_lists import LINE, write
from test_selection import indexed
from web_store import serving

SHARDS = {f"{number}.tar": tar_of({f"{number}.txt": b"text"}) for number in range(3)}
DAMAGED = SHARDS["1.tar"].replace(b"text", b"next")
NO_SAMPLE = ("--exclude", "SHA256SUMS")


def sums(form="{sum}  {name}\n"):
    lines = (form.format(sum=hashlib.sha256(data).hexdigest(), name=name) for name, data in SHARDS.items())
    return "".join(lines).encode()


@pytest.mark.parametrize("place", ["", "inner/"])
@pytest.mark.parametrize(
    "form",
    [
        "{sum}  /build/out/{name}\n",
        "{sum}  shards/{name}\n",
        "{sum}  {name} \n",
        "\ufeff{sum} *./{name}\r\n\r\n",
        "{sum} *C:\\out\\{name}\r",
        "# made by hand\nSHA256 (../out/{name}) = {sum}\n",
        f"{'0' * 64}  a/{{name}}\n{{sum}}  b/{{name}}\n",
    ],
    ids=["absolute", "renamed", "space", "joined", "Windows", "BSD", "two folders"],
)
def test_a_list_is_used_whatever_paths_it_has(folder, form, place):
    write(folder, {place + name: data for name, data in SHARDS.items()} | {"SHA256SUMS": sums(form)})
    assert indexed(folder, *NO_SAMPLE) == (3, "")
    write(folder, {f"{place}1.tar": DAMAGED})
    assert_refused(["index", folder, *NO_SAMPLE], "1.tar does not have the checksum", "SHA256SUMS")


@pytest.mark.parametrize("files", [SHARDS, {"a.jsonl": LINE}])
@pytest.mark.parametrize("text", [b"", b"0" * 64 + b"  all.zip\n"])
def test_a_list_that_names_no_shard_is_named_each_time(folder, files, text):
    write(folder, files | {"SHA256SUMS": text})
    for _ in range(2):
        assert "SHA256SUMS is not used" in indexed(folder, *NO_SAMPLE)[1]


def test_a_line_that_cannot_be_read_is_refused_if_it_may_be_a_shards(folder):
    first, second, third = sums().splitlines(keepends=True)
    write(folder, SHARDS | {"SHA256SUMS": first + second[1:] + third})
    assert_refused(["index", folder, *NO_SAMPLE], "1.tar cannot be checked", "SHA256SUMS", "line 2")
    write(folder, {"SHA256SUMS": sums() + b"-----BEGIN PGP SIGNATURE-----\n"})
    assert "line 4" in indexed(folder, *NO_SAMPLE)[1]


def test_a_sites_page_for_any_path_is_no_list(folder):
    write(folder, SHARDS)
    with serving(folder) as server:
        server.interfere = lambda it: not it.path.endswith(".tar") and (200, b"<html>Welcome</html>")
        assert indexed(f"{server.url}/{{0..2}}.tar") == (3, "")


@pytest.mark.parametrize("name", ["SHA256SUMS", "a.jpg.md5", "0.tar.gz.sha384"])
def test_checksums_among_plain_files_are_no_sample_unasked(folder, name):
    write(folder, {"a.jpg": b"a", name: b"00"})
    assert_refused(["index", folder], name, "would be a sample")
    assert indexed(folder, "--exclude", name)[0] == 1
    assert indexed(folder, "--train-on", name)[0] == indexed(folder, "--format", "files")[0] == 2


def test_a_job_that_began_with_checksums_as_a_sample_keeps_its_id_and_slices(tmp_path, folder):
    def resume(machines, *flags):
        slices, *_ = launch(tmp_path / machines, [0, 1], "--corpus", folder, *flags, machines=2)
        return slices, json.loads((tmp_path / machines / "m0/run-0/launch.json").read_text())["job"]

    write(folder, SHARDS | {"SHA256SUMS": sums()})
    first = resume("old", "--trust-corpus")
    assert "SHA256SUMS" in str(first[0])
    assert "--trust-corpus" in refusal("run", "--corpus", folder, "--dir", tmp_path / "other", "--", "true")
    shutil.rmtree(tmp_path / "cache")
    assert resume("old") == first
    shutil.rmtree(tmp_path / "cache", ignore_errors=True)
    assert resume("new", "--trust-corpus") == first
