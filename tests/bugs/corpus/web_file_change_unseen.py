"""docs/corpora.md: "A changed corpus is refused", and "`reshuffle index` accepts real changes".

If a web server gives a weak ETag or none, and no Last-Modified, a change that keeps the size is never seen,
even by `reshuffle index`. New jobs train on the old staged rows. On a file that is read in place they wait
for ever, and the remedy that they give does nothing.

Cause: crates/corpus/src/source/objects/source.rs:270 drops a weak ETag, and takes a missing date for 1970, so
the stamp never changes.
"""

from _rig import CONTROL, Job, command, lines, main, reshuffle
from _store import serving


def case(root):
    def rows(label):
        return lines({"id": number, "label": label} for number in range(30)).encode()

    wrong = []
    for etag in ['"{}"'] if CONTROL else ['W/"{}"', None]:
        with serving({"a.jsonl": rows(0)}, etag=etag) as server:
            url = f"{server.url}/b/a.jsonl"
            if command("index", url).returncode:
                continue
            server.objects["a.jsonl"] = rows(1)
            assert command("index", url).returncode == 0
            with Job(root, url) as job:
                if stale := sum(reshuffle.row(sample)["label"] == 0 for sample in job.samples().values()):
                    wrong.append(f"{'a weak' if etag else 'no'} ETag: {stale} of 30 rows are the old ones")
    return not wrong, "after a change and `reshuffle index`, " + (
        "; ".join(wrong) or "a new job gets the new rows"
    )


main(case)
