"""What a launch cannot tell. Each test is one of the README's known issues."""

import pytest

from test_job_identity import resume_with_no_manifest, write_later
from test_named_launch import go_on

pytestmark = pytest.mark.slow

NAMED = ("--job", "mine")


def test_a_lost_manifest_is_made_again_though_a_copy_has_kept_no_time(site, corpus, tmp_path):
    go_on(site, corpus, "a", 0, *NAMED)
    write_later(tmp_path / "corpus/class3/new.bin", b"new")
    write_later(copy := tmp_path / "copy", corpus[min(corpus)])
    copy.rename(tmp_path / "corpus" / min(corpus))
    resume_with_no_manifest(site)
