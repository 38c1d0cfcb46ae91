import io
import tarfile


def write_shard(path, entries):
    path.parent.mkdir(parents=True, exist_ok=True)
    with tarfile.open(path, "w") as shard:
        for name, data in entries:
            entry = tarfile.TarInfo(name)
            entry.size = len(data)
            shard.addfile(entry, io.BytesIO(data))


def in_webdataset(path):
    import webdataset

    samples = webdataset.WebDataset(str(path), shardshuffle=False)
    return [
        {name: value for name, value in sample.items() if not name.startswith("__")} for sample in samples
    ]
