"""Temporary credentials are renewed under a running job. Every service here is a mock on loopback."""

import hashlib
import itertools
import json
import math
import re
import time
from urllib.parse import parse_qs

import pytest

from cluster import assert_whole, run_reshuffle, wait_until
from no_cloud import keep_logins_on
from test_bad_input import assert_refused
from test_selection import indexed
from test_throttling import Quota
from web_store import serving

SAMPLES = {f"{number}.jpg": bytes([number]) * 900 for number in range(10)}
OBJECTS = "bucket/{0..9}.jpg"
NOTHING_AHEAD = ("--scheme", "uncoded", "--spare", 0)


class Cloud:
    """A store that takes only the current `key`, and the services that hand that out."""

    def __init__(self, server, home):
        self.server, self.url, self.home = server, server.url, home
        self.life_s, self.issued, self.quota = 3600, 0, Quota([])
        self.rotate("FIRSTKEY")
        server.interfere = self.answer

    def rotate(self, key):
        self.key = key
        (self.home / "process.json").write_text(json.dumps({"Version": 1, **self.keys()}))
        (self.home / "subject").write_text(f"for-{key}")
        (self.home / "next").write_text(f"[default]\naws_access_key_id={key}\naws_secret_access_key=secret\n")
        (self.home / "next").rename(self.home / "keys")

    def keys(self):
        end = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(time.time() + self.life_s))
        secrets = dict.fromkeys(["SecretAccessKey", "SessionToken", "Token"], "secret")
        return {"AccessKeyId": self.key, "Expiration": end, **secrets}

    def answer(self, request):
        if request.path.startswith("/bucket"):
            signed = request.headers.get("Authorization", "")
            lapsed = (401 if "Bearer" in signed else 400, b"<Error><Code>ExpiredToken</Code></Error>")
            return None if self.key in signed else lapsed
        if refusal := self.quota(request):
            return refusal
        if request.path.startswith(("/sts", "/exchange")) and f"for-{self.key}" not in str(
            parse_qs(request.body)
        ):
            return 400, b"hunter2 is not valid"
        self.issued += 1
        return 200, self.issue(request.path).encode(), {"x-aws-ec2-metadata-token-ttl-seconds": 600}

    def issue(self, path):
        keys = self.keys()
        if path.startswith("/sts"):
            xml = "".join(f"<{name}>{value}</{name}>" for name, value in keys.items())
            for tag in (
                "Credentials",
                "AssumeRoleWithWebIdentityResult",
                "AssumeRoleWithWebIdentityResponse",
            ):
                xml = f"<{tag}>{xml}</{tag}>"
            return xml
        if path.startswith("/sso"):
            keys = {name[0].lower() + name[1:]: value for name, value in keys.items()}
            return json.dumps(
                {"roleCredentials": keys | {"expiration": int(time.time() + self.life_s) * 1000}}
            )
        if path.endswith(("/api/token", "security-credentials/")):
            return "role"
        token = {
            "access_token": self.key,
            "token_type": "Bearer",
            "expires_in": self.life_s,
            "issued_token_type": "",
        }
        return json.dumps(keys | token | {"accessToken": self.key, "expireTime": keys["Expiration"]})

    def config(self, text):
        (self.home / ".aws/config").write_text(f"[profile job]\n{text}\n")
        return {"AWS_PROFILE": "job"}

    def account(self, kind, **fields):
        (self.home / "account.json").write_text(json.dumps({"type": kind, **fields}))
        return {"GOOGLE_APPLICATION_CREDENTIALS": self.home / "account.json"}

    def log_in(self, how):
        """Returns the variables for it."""
        user = dict.fromkeys(["client_id", "client_secret", "refresh_token"], "x") | {
            "token_uri": f"{self.url}/token"
        }
        match how:
            case "s3 file":
                return {"AWS_SHARED_CREDENTIALS_FILE": self.home / "keys"}
            case "s3 process":
                return self.config(f"credential_process = cat '{self.home}/process.json'")
            case "s3 sso":
                cached = self.home / f".aws/sso/cache/{hashlib.sha1(self.url.encode()).hexdigest()}.json"
                cached.write_text(json.dumps({"accessToken": "x", "expiresAt": self.keys()["Expiration"]}))
                return self.config(
                    f"sso_start_url={self.url}\nsso_region=us-east-1\nsso_account_id=1\nsso_role_name=r"
                )
            case "s3 web identity":
                return {
                    "AWS_WEB_IDENTITY_TOKEN_FILE": self.home / "subject",
                    "AWS_ROLE_ARN": "arn:aws:iam::1:role/r",
                }
            case "s3 container":
                return {"AWS_CONTAINER_CREDENTIALS_FULL_URI": f"{self.url}/container"}
            case "s3 instance":
                return {"AWS_EC2_METADATA_DISABLED": "false"}
            case "gs federated":
                return self.account(
                    "external_account",
                    audience="pool",
                    subject_token_type="urn:ietf:params:oauth:token-type:jwt",
                    token_url=f"{self.url}/exchange",
                    credential_source={"file": str(self.home / "subject")},
                )
            case "gs impersonated":
                return self.account(
                    "impersonated_service_account",
                    service_account_impersonation_url=f"{self.url}/v1/projects/-/serviceAccounts/a:generateAccessToken",
                    source_credentials={"type": "authorized_user", **user},
                )
            case "gs user":
                return self.account("authorized_user", **user)
            case "gs instance":
                return {}


@pytest.fixture
def cloud(folder, tmp_path, monkeypatch):
    (folder / "bucket").mkdir()
    for key, sample in SAMPLES.items():
        (folder / "bucket" / key).write_bytes(sample)
    (tmp_path / "home/.aws/sso/cache").mkdir(parents=True)
    with serving(folder) as server:
        keep_logins_on(server.url, monkeypatch)
        monkeypatch.setenv("HOME", str(tmp_path / "home"))
        export(monkeypatch, dict.fromkeys(["AWS_ENDPOINT_URL", "GOOGLE_BASE_URL"], server.url))
        yield Cloud(server, tmp_path / "home")


def export(monkeypatch, variables):
    for name, value in variables.items():
        monkeypatch.setenv(name, str(value))


@pytest.mark.parametrize(
    "how",
    [f"s3 {how}" for how in ("file", "process", "sso", "web identity", "container", "instance")]
    + [f"gs {how}" for how in ("federated", "impersonated", "user", "instance")],
)
def test_a_sender_takes_new_credentials_when_its_own_have_lapsed(cloud, up, monkeypatch, how):
    export(monkeypatch, cloud.log_in(how))
    cluster = up(2, *NOTHING_AHEAD, corpus=f"{how[:2]}://{OBJECTS}")
    assert_whole(cluster.epoch(0), SAMPLES)
    cloud.rotate("SECONDKEY")
    before = cloud.server.bytes_sent
    for epoch in (4, 8):
        assert_whole(cluster.epoch(epoch), SAMPLES)
    assert cloud.server.bytes_sent >= before + 900
    assert not re.search("FIRSTKEY|SECONDKEY|secret", cluster.log.read_text())


def test_keys_are_renewed_before_the_store_turns_them_down(cloud, up, monkeypatch):
    cloud.life_s = 2
    export(monkeypatch, cloud.log_in("s3 container"))
    cluster, epochs = up(2, *NOTHING_AHEAD, corpus=f"s3://{OBJECTS}"), itertools.count()
    cluster.epoch(next(epochs))
    before = cloud.issued
    wait_until(lambda: cluster.epoch(next(epochs)) and cloud.issued > before, "the keys are renewed")


@pytest.mark.parametrize("how", ["s3 web identity", "s3 instance", "gs federated", "gs instance"])
def test_a_throttled_login_is_waited_for(cloud, monkeypatch, how):
    export(monkeypatch, cloud.log_in(how))
    cloud.quota = Quota([lambda _request: True])
    assert indexed(f"{how[:2]}://{OBJECTS}")[0] == len(SAMPLES)
    assert (cloud.quota.kinds, cloud.quota.too_early) == ([], [])


@pytest.mark.parametrize(("how", "early"), [("gs instance", 0), ("gs user", 1)])
def test_googles_library_is_kept_from_a_service_that_asks_for_a_long_pause(cloud, monkeypatch, how, early):
    """The library would ask every 10 s. Where it hides the header, one empty request reads it."""
    export(monkeypatch, cloud.log_in(how))
    refused, until = [], []

    def throttle(request):
        until[:] = until or [time.monotonic() + 12]
        if (left := until[0] - time.monotonic()) > 0:
            refused.append(getattr(request, "body", b""))
            return 429, b"", {"Retry-After": math.ceil(left)}

    cloud.quota = throttle
    assert indexed(f"gs://{OBJECTS}")[0] == len(SAMPLES)
    assert refused[1:] == [b""] * early


@pytest.mark.parametrize(
    ("how", "failure"),
    [
        ("s3 web identity", (400, b"<ErrorResponse><Error><Code>Throttling</Code></Error></ErrorResponse>")),
        ("s3 web identity", (500, b"")),
        ("gs user", (500, b"")),
    ],
)
def test_a_passing_failure_of_the_first_login_is_waited_out(cloud, monkeypatch, how, failure):
    export(monkeypatch, cloud.log_in(how))
    failures = [failure] * 4
    cloud.quota = lambda _request: failures.pop() if failures else None
    assert (indexed(f"{how[:2]}://{OBJECTS}")[0], failures) == (len(SAMPLES), [])


def test_a_profile_gives_the_endpoint_and_the_region(cloud, monkeypatch):
    monkeypatch.delenv("AWS_ENDPOINT_URL")
    keys = f"aws_access_key_id={cloud.key}\naws_secret_access_key=secret"
    export(monkeypatch, cloud.config(f"endpoint_url={cloud.url}\nregion=eu-north-1\n{keys}"))
    cloud.key = "/eu-north-1/s3/"
    assert indexed(f"s3://{OBJECTS}")[0] == len(SAMPLES)


@pytest.mark.parametrize("how", ["s3 web identity", "gs federated"])
def test_a_login_that_is_turned_down_is_named_without_the_reply(cloud, monkeypatch, how):
    export(monkeypatch, cloud.log_in(how))
    cloud.key = "OTHER"
    assert_refused(["index", f"{how[:2]}://{OBJECTS}"], "hands out credentials answers 400 Bad Request; set ")


def test_a_program_that_gives_no_keys_is_named(cloud, monkeypatch):
    export(monkeypatch, cloud.config("credential_process = echo log in first >&2 && false"))
    assert_refused(
        ["index", f"s3://{OBJECTS}"], "credential_process failed (exit status: 1); run it", "AWS_PROFILE"
    )


@pytest.mark.parametrize(
    ("printed", "ending"),
    [
        ("+ secret=hunter2", ">&2 && false"),
        ("hunter2", ""),
        ('"hunter2"', ""),
        ('{"Version": "hunter2"}', ""),
    ],
)
def test_no_error_quotes_a_secret_of_a_failing_credential_process(cloud, monkeypatch, printed, ending):
    (trace := cloud.home / "trace").write_text(printed)
    export(monkeypatch, cloud.config(f"credential_process = cat '{trace}' {ending}"))
    refusal = run_reshuffle("index", f"s3://{OBJECTS}")
    assert refusal.returncode == 2
    assert "hunter2" not in refusal.stderr


@pytest.mark.parametrize(("kind", "cause"), [("external_account", "lacks `"), ("of_tomorrow", "of_tomorrow")])
def test_an_account_that_cannot_be_used_is_named_and_does_not_matter_to_public_data(
    cloud, monkeypatch, kind, cause
):
    export(monkeypatch, cloud.account(kind, token_url=cloud.url))
    assert_refused(["index", f"gs://{OBJECTS}"], cause, "GOOGLE_APPLICATION_CREDENTIALS")
    monkeypatch.setenv("GOOGLE_SKIP_SIGNATURE", "true")
    cloud.key = ""
    assert indexed(f"gs://{OBJECTS}")[0] == len(SAMPLES)


def test_a_redirect_to_nowhere_from_googles_token_service_is_refused(cloud, monkeypatch):
    export(monkeypatch, cloud.log_in("gs user"))
    cloud.quota = lambda _: (301, b"")
    done = run_reshuffle("index", f"gs://{OBJECTS}")
    assert (done.returncode, "gives no token" in done.stderr) == (2, True)


def test_keys_may_be_indented(cloud, monkeypatch):
    export(monkeypatch, cloud.log_in("s3 file"))
    (cloud.home / "keys").write_text((cloud.home / "keys").read_text().replace("aws_", "  aws_"))
    assert indexed(f"s3://{OBJECTS}")[0] == len(SAMPLES)


def test_an_empty_variable_names_no_account(cloud, monkeypatch):
    monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", "")
    assert indexed(f"gs://{OBJECTS}")[0] == len(SAMPLES)
