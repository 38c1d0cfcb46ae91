# On WebDAV one takedown overwrote another, or left half a file

**Found by** a tester who read public reports.

**How it showed.** On Apache, a slow upload replaced a takedown that had been confirmed meanwhile. On WsgiDAV, a cut upload stopped every job for good.

**Cause.** A web server checks a PUT's condition before it reads the body, and need not write atomically.

**Fix.** A draft, and then MOVE with `Overwrite: F`. [One door](../../one-door-to-the-manifests-place.md).

**Test.** `test_an_upload_to_webdav_harms_no_takedown` in `tests/test_side_files.py`.
