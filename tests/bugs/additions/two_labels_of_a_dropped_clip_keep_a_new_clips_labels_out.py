"""If a source needs only two label files, `corpus add` leaves out a new clip's equal labels, and takes the
clip without.

S87. `is_proof` in `match_folders` holds for all of a source from two files on, though the dropped
file's namesake differs. Control: no drop.
"""

from _rig import *  # noqa: F403

begin()  # noqa: F405
write({"a/x": b"x", "b/video": b"1", "c/video": b"2"})  # noqa: F405
write({"b/label": b"cat", "b/lang": b"en", "c/label": b"cat", "c/lang": b"en"})  # noqa: F405
job = Job("--source a=a --source b=b")  # noqa: F405
job.read(0)
if not CONTROL:  # noqa: F405
    job.drop("b/video")
job.add("c=c")
keys = [key for key, _ in job.read(1)]
finish("c/video" in keys and "c/label" not in keys, f"epoch 1 has {keys}")  # noqa: F405
