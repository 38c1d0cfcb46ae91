"""A store's answer is judged by its body as well as its status, and a denial is not taken for absence."""

import gzip
import io
import os
from contextlib import contextmanager

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from memory_bucket import bucket
from open_bugs import bug_shows
from test_bad_input import assert_refused, run_reshuffle
from test_corpus_lists import LINE, write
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
    with partition_beside_an_unlisted(monkeypatch, log):
        assert_refused(["index", "s3://bucket/t/day=1"], "s3://bucket/t/ is", "table")


def test_a_partition_is_refused_though_its_tables_unlisted_log_has_random_names(monkeypatch):
    with partition_beside_an_unlisted(monkeypatch, "metadata/00000-6f1c2b9e.metadata.json"), bug_shows():
        assert run_reshuffle("index", "s3://bucket/t/day=1").returncode == 2


@contextmanager
def partition_beside_an_unlisted(monkeypatch, log):
    def deny(request):
        return None if request.query.get("prefix", "t/day=1/") == "t/day=1/" else (403, b"", {})

    pq.write_table(pa.table({"id": [1]}), file := io.BytesIO())
    objects = {"t/day=1/0.parquet": file.getvalue()}
    with bucket(monkeypatch, objects, interfere=deny):
        assert indexed("s3://bucket/t/day=1")[0] == 1
        objects[f"t/{log}"] = b"{}"
        yield


@pytest.fixture
def store(folder, monkeypatch):
    """Serves `bucket/a.jsonl` and `bucket/b.jsonl`, as S3, Google and a web server."""
    write(folder / "bucket", {"a.jsonl": LINE * 10, "b.jsonl": LINE})
    with serving(folder) as server:
        for cloud, address in [("AWS", "ENDPOINT_URL"), ("GOOGLE", "BASE_URL")]:
            monkeypatch.setenv(f"{cloud}_{address}", server.url)
            monkeypatch.setenv(f"{cloud}_SKIP_SIGNATURE", "true")
        yield server


# More than a request's own retries.
FAILURES = 14


def test_an_outage_that_begins_inside_a_reply_is_waited_out(store):
    hang_ups = [ConnectionError] * FAILURES

    def hang_up(_request):
        if hang_ups:
            raise hang_ups.pop()

    def break_off(status, body, headers):
        store.interfere, store.tamper = hang_up, lambda *reply: reply
        return status, body[:5], headers | {"Content-Length": len(body)}

    store.tamper = break_off
    assert (indexed("s3://bucket/a.jsonl")[0], hang_ups) == (10, [])


def test_an_outage_that_begins_at_a_second_source_is_waited_out(store):
    errors = [(500, b"")] * FAILURES
    store.interfere = lambda request: errors.pop() if errors and "b.jsonl" in request.path else None
    assert (indexed(*(f"--source={it}=s3://bucket/{it}.jsonl" for it in "ab"))[0], errors) == (11, [])


@pytest.mark.parametrize("quirk", ["a conflict", "no conditions", "no listing"])
def test_no_manifest_is_lost_on_an_ordinary_store(store, folder, quirk):
    conflicts, manifest = [(409, b"")], folder / "bucket/manifest"

    def answer(request):
        match quirk, request.command:
            case "a conflict", "PUT" if conflicts:
                return conflicts.pop()
            case "no conditions", "PUT" if "If-None-Match" in request.headers:
                return 501, b""
            case "no listing", "GET" | "HEAD" if not (folder / request.path[1:]).is_file():
                return 403, b""
        return None

    store.interfere = answer
    assert indexed("s3://bucket/a.jsonl", "--manifest", "s3://bucket/manifest")[0] == 10
    first = manifest.read_bytes()
    assert indexed("s3://bucket/b.jsonl", "--manifest", "s3://bucket/manifest")[0] == 1
    assert first != manifest.read_bytes()
    # A new manifest of rows is kept with its suffix too, before it is published.
    suffixed = [it.read_bytes() for it in folder.glob("bucket/manifest." + "?" * 16)]
    assert sorted(suffixed) == sorted([first, manifest.read_bytes()])


@pytest.mark.parametrize("status", [403, 405])
def test_a_web_server_need_not_answer_a_head(store, status):
    store.interfere = lambda request: (status, b"") if request.command == "HEAD" else None
    assert indexed(f"{store.url}/bucket/a.jsonl")[0] == 10


def test_a_length_of_0_in_answer_to_a_head_is_checked(store):
    store.interfere = lambda request: (
        (200, b"") if request.command == "HEAD" and "jsonl" in request.path else None
    )
    assert indexed(f"{store.url}/bucket/a.jsonl")[0] == 10


def test_a_file_that_is_listed_and_then_not_found_is_not_left_out(monkeypatch, folder):
    write(folder / "bucket", {"a.txt": b"a", "b.txt": b"b"})
    with serving(folder) as server:  # Its listings have no ETags, so each file is asked for.
        monkeypatch.setenv("AWS_ENDPOINT_URL", server.url)
        monkeypatch.setenv("AWS_SKIP_SIGNATURE", "true")
        server.interfere = lambda request: (404, b"") if request.path.endswith("b.txt") else None
        assert "b.txt for now: it was just listed" in run_reshuffle("index", "s3://bucket").stderr
        server.interfere = lambda _request: None
        assert indexed("s3://bucket")[0] == 2


def test_a_sites_page_for_any_path_is_no_damaged_list(store):
    store.interfere = lambda request: None if "jsonl" in request.path else (200, b"<html>home</html>")
    assert indexed(f"{store.url}/bucket/a.jsonl")[0] == 10


@pytest.mark.parametrize(
    "headers",
    [
        {"Content-Disposition": 'attachment; filename="résumé"'},
        {"x-amz-meta-author": "René"},
        {"Last-Modified": "Mon, 01 Jan 2024 00:00:00 UTC"},
    ],
)
def test_an_odd_header_does_not_matter(monkeypatch, headers):
    with bucket(monkeypatch, OBJECTS, {"a.txt": headers}):
        assert indexed("s3://bucket")[0] == 5


def test_google_is_asked_for_the_bytes_as_they_are_stored(store, folder):
    def unpack(request):
        is_unpacked = request.path.endswith("gz") and request.headers["Accept-Encoding"] != "gzip"
        return (200, LINE) if is_unpacked else None

    write(folder / "bucket", {"c.jsonl.gz": gzip.compress(LINE)})
    store.interfere = unpack
    assert indexed("gs://bucket/c.jsonl.gz")[0] == 1


def test_wrong_bytes_under_the_right_headers_are_not_indexed(store):
    store.tamper = lambda status, body, headers: (status, body.replace(b"1", b"2"), headers)
    with bug_shows():
        assert_refused(["index", f"{store.url}/bucket/a.jsonl"])


@pytest.mark.parametrize("pages", [1, 4])
def test_a_page_in_place_of_an_object_is_waited_out(monkeypatch, folder, pages):
    def maintenance(request):
        return (
            unsent.pop() if unsent and request.command == "GET" and request.path.endswith("a.jsonl") else None
        )

    write(folder, {"a.jsonl": LINE})
    with serving(folder) as server, bucket(monkeypatch, {"a.jsonl": LINE}, interfere=maintenance):
        server.interfere = maintenance
        for url in (f"{server.url}/a.jsonl", "s3://bucket"):
            unsent = [(200, b"<html><body>We will be back soon</body></html>", {})] * pages
            assert (indexed(url)[0], unsent) == (1, [])


def test_a_page_in_place_of_a_manifests_headers_is_waited_out(monkeypatch, folder, tmp_path):
    def maintenance(request):
        return unsent.pop() if unsent and request.path.endswith("/pinned") else None

    write(folder, {"a.jsonl": LINE})
    run_reshuffle("index", folder, "--manifest", tmp_path / "pinned")
    unsent = [(200, b"<html><body>We will be back soon</body></html>", {"Content-Type": "text/html"})] * 4
    with bucket(monkeypatch, {"pinned": (tmp_path / "pinned").read_bytes()}, interfere=maintenance):
        done = run_reshuffle(
            "run",
            "--corpus",
            folder,
            "--dir",
            tmp_path / "run",
            "--manifest",
            "s3://bucket/pinned",
            "--",
            "true",
        )
    assert (done.returncode, unsent) == (0, []), done.stderr


def test_another_services_nested_setting_is_not_taken(monkeypatch, folder, tmp_path):
    with serving(folder) as other, bucket(monkeypatch, {"a.jsonl": LINE}):
        (tmp_path / "config").write_text(f"[default]\nendpoint_url = {os.environ['AWS_ENDPOINT_URL']}\n")
        keys = "aws_access_key_id = a\naws_secret_access_key = b"
        (tmp_path / "keys").write_text(f"[default]\n{keys}\ndynamodb =\n  endpoint_url = {other.url}\n")
        monkeypatch.delenv("AWS_ENDPOINT_URL")
        monkeypatch.delenv("AWS_SKIP_SIGNATURE")
        monkeypatch.setenv("AWS_CONFIG_FILE", str(tmp_path / "config"))
        monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(tmp_path / "keys"))
        assert indexed("s3://bucket")[0] == 1
