"""An added source with the job's own classes stops ImageFolder for good, if the first source has a train/
folder.

Promise: docs/recipes.md: "`ImageFolder` can label added samples only in a job that began with --source,
and only with its first classes." This job meets both conditions.

Seen: the job's source has train/cat, train/dog and val/. `corpus add more=more`, with more/cat and
more/dog, exits with 0. The next epoch raises "more/cat/3.jpg lies in no class's folder; leave it out with
--exclude". The file does lie in a class's folder, and --exclude cannot undo an addition, so each later
launch raises there too.

Cause: python/reshuffle/torch/_image_folder.py, `_item`, takes the class from one depth for all sources
(`Job.class_depths`), which is the first source's. `corpus add` does not compare the new source's with it.

Control: the added images lie in more/train/cat and more/train/dog.

Right labels pass, and so does a `corpus add` that refuses the source.
"""

from pathlib import Path

from _rig import CONTROL, judge, need, reach, succeed


def write_images(folder, count):
    for number in range(count):
        path = Path(folder, ("cat", "dog")[number % 2], f"{number}.jpg")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(str(path))


def case(site):
    write_images("pets/train", 120)
    write_images("pets/val", 12)
    write_images("more/train" if CONTROL else "more", 60)
    launch = site.launch("a", "--job pets --source pets=pets --validation pets/val --readers 6", "_images.py")
    reach(launch, "go")
    code, output = site.cli("corpus a/disk add more=more")
    need(code == 0 or (code == 2 and not CONTROL), output)
    Path("go").touch()
    if launch.wait() != [0] and (
        lines := [it for it in launch.output().splitlines() if "errors.Error" in it]
    ):
        return True, f"training ended with {lines[-1]}"
    labelled = len(succeed(launch).keys()[1])
    return labelled != (120 if code else 180), f"epoch 1 had {labelled} images with their right labels"


judge(case)
