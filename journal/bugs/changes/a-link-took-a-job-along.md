# A link that moved on took a running job along

**Found by** a tester of the fix that resolves links in each look.

**How it showed.** `latest` was pointed at the next version's manifest. The running job missed a takedown of its own, and its drop went beside the other. Through a folder's link, its takedowns were "written back" there, which stopped that manifest's jobs. All but the miss through a folder were bred by that fix.

**Cause.** Each look forgot where the link had led, and took any manifest for the job's.

**Fix.** A job keeps every place that it has seen, by its real folder. It adds a new one only if that has its manifest, or has set it aside. [The record has those places](only-a-masters-memory-knew-where-a-link-led.md).

**Test.** `test_a_running_job_keeps_to_its_manifest_when_its_link_moves_on` in `tests/test_side_files.py`.
