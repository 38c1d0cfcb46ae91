"""docs/validation.md: with `train/cat/` and `val/cat/`, both ImageFolders "have the training files' classes
and labels".

(1) If the split's folder has a class's name (`valid/`, and classes `valid` and `invalid`), every validation
image gets that label. (2) With `--exclude val`, which indexing's own warning suggests, the only class is
`train`, and every label is 0. Neither raises.

Cause: crates/corpus/src/index/classes.rs:35 breaks a tie towards the top; :27 goes below a shared folder only
if there is a split.
"""

from _rig import CONTROL, Job, Refused, main, reshuffle, write


def mislabelled(root, split, flag):
    """Each file holds its class's name."""
    from reshuffle.torch import ImageFolder, ValidationImageFolder

    corpus = root / f"corpus{flag}"
    for name in [
        f"{top}/{label}/{number}.jpg"
        for top in ["train", split]
        for label in ["invalid", "valid"]
        for number in range(5)
    ]:
        write(corpus / name, name.split("/")[1])
    try:
        with Job(root, corpus, flag, f"/{split}", workers=1) as job:
            dataset = ImageFolder(job.sockets[0], tail="drop", loader=bytes.decode)
            dataset.set_epoch(0)
            if flag == "--validation":
                dataset = ValidationImageFolder(job.sockets[0], loader=bytes.decode)
            items = [dataset[index] for index in range(len(dataset))]
    except (Refused, reshuffle.Error) as error:
        return print(f"refused: {error}")
    if wrong := sum(dataset.classes[label] != name for name, label in items):
        return (
            f"{flag} /{split}: {wrong} of {len(items)} labels are wrong, "
            f"and the classes are {dataset.classes}"
        )


def case(root):
    jobs = [("val", "--validation")] if CONTROL else [("valid", "--validation"), ("val", "--exclude")]
    wrong = [seen for job in jobs if (seen := mislabelled(root, *job))]
    return not wrong, "; ".join(wrong) or "no wrong label"


main(case)
