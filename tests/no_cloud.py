"""Keeps cloud libraries away from the user's accounts, and from the addresses that they try by default."""

import json
import os

CLOSED_PORT = "http://127.0.0.1:1"
# As it was before any test ran, for pip and cargo, which need the network.
USERS_ENVIRONMENT = dict(os.environ)


def keep_logins_on(url, monkeypatch):
    """Forgets every cloud setting, and points each service that hands out credentials at the URL."""
    for name in [name for name in os.environ if name.startswith(("AWS_", "GOOGLE_", "AZURE_"))]:
        monkeypatch.delenv(name)
    for name in ("AWS_EC2_METADATA_SERVICE_ENDPOINT", "AZURE_MSI_ENDPOINT", "AZURE_AUTHORITY_HOST"):
        monkeypatch.setenv(name, url)
    for name in ("sts", "sso", "sso_oidc"):
        monkeypatch.setenv(f"AWS_ENDPOINT_URL_{name.upper()}", f"{url}/{name}")
    monkeypatch.setenv("AWS_EC2_METADATA_DISABLED", "true")
    for name in ("GCE_METADATA_HOST", "GCE_METADATA_IP"):
        monkeypatch.setenv(name, url.removeprefix("http://"))


def close_every_cloud(folder, monkeypatch):
    keep_logins_on(CLOSED_PORT, monkeypatch)
    for name in ("AWS_CONFIG_FILE", "AWS_SHARED_CREDENTIALS_FILE"):
        monkeypatch.setenv(name, os.devnull)
    # object_store parses Google's file even for a public bucket, so that one must be well formed.
    nobody = dict.fromkeys(["client_id", "client_secret", "refresh_token"], "nobody")
    (folder / "nobody.json").write_text(
        json.dumps({"type": "authorized_user", "token_uri": CLOSED_PORT, **nobody})
    )
    monkeypatch.setenv("GOOGLE_APPLICATION_CREDENTIALS", str(folder / "nobody.json"))
    # The stores' own addresses, and those of Google's token services, all begin with https://.
    for name, value in {
        "https_proxy": CLOSED_PORT,
        "no_proxy": "localhost,127.0.0.1,127.0.0.0/8,::1",
    }.items():
        monkeypatch.setenv(name, value)
        monkeypatch.setenv(name.upper(), value)
