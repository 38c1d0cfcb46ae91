"""A store's answer is judged by its body as well as its status, and a denial is not taken for absence."""

import io

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from memory_bucket import bucket
from test_bad_input import assert_refused, run_reshuffle
from test_corpus_lists import write
from test_selection import indexed
from web_store import serving

pytestmark = pytest.mark.usefixtures("folder")

OBJECTS = {f"{name}.txt": b"text" for name in "abcde"}


@pytest.mark.parametrize(
    "page",
    [
        b'<?xml version="1.0"?><Error><Code>InternalError</Code></Error>',
        b"<html><body>Back soon</body></html>",
        b"<ListBucketResult><Error><Code>SlowDown</Code></Error></ListBucketResult>",
        b"<ListBucketResult><Name>bucket</Name>",
        b"",
    ],
)
def test_a_page_that_is_no_listing_is_asked_for_again(monkeypatch, page):
    unsent = [(200, page, {})]

    def spoil(request):
        return unsent.pop() if unsent and "continuation-token" in request.query else None

    with bucket(monkeypatch, OBJECTS, interfere=spoil):
        assert (indexed("s3://bucket")[0], unsent) == (5, [])


def test_so_is_one_of_azures(monkeypatch, folder):
    write(folder / "bucket", OBJECTS)
    unsent = [(200, b"<html></html>")]
    with serving(folder, signature="sesame") as server:
        server.interfere = lambda request: unsent.pop() if unsent and "marker=" in request.path else None
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT_NAME", "account")
        monkeypatch.setenv("AZURE_STORAGE_ENDPOINT", server.url)
        monkeypatch.setenv("AZURE_STORAGE_SAS_TOKEN", "sig=sesame")
        assert (indexed("az://bucket")[0], unsent) == (5, [])


@pytest.mark.parametrize(
    "page", [b"SECRET", b"<ListBucketResult><Contents><Size>SECRET</Size></Contents></ListBucketResult>"]
)
def test_an_error_does_not_quote_a_page(monkeypatch, page):
    with bucket(monkeypatch, OBJECTS, interfere=lambda _: (200, page, {})):
        done = run_reshuffle("index", "s3://bucket")
    assert (done.returncode, "its answer" in done.stderr, "SECRET" in done.stderr) == (2, True, False)


@pytest.mark.parametrize(
    "log",
    [
        f"_delta_log/{0:020}.json",
        "_delta_log/_last_checkpoint",
        ".hoodie/hoodie.properties",
        "metadata/v1.metadata.json",
    ],
)
def test_a_partition_is_refused_though_its_tables_log_may_not_be_listed(monkeypatch, log):
    def deny(request):
        return None if request.query.get("prefix", "t/day=1/") == "t/day=1/" else (403, b"", {})

    pq.write_table(pa.table({"id": [1]}), file := io.BytesIO())
    objects = {"t/day=1/0.parquet": file.getvalue()}
    with bucket(monkeypatch, objects, interfere=deny):
        assert indexed("s3://bucket/t/day=1")[0] == 1
        objects[f"t/{log}"] = b"{}"
        assert_refused(["index", "s3://bucket/t/day=1"], "s3://bucket/t/ is", "table")
