"""One machine's trainer. It reads its epochs through one loader, and prints when things happened."""

import json
import os
import sys
import time
from collections.abc import Iterable
from typing import Any

STARTED = time.time()
BATCH, LOADER_PROCESSES = 64, 2


def open_loader(job: dict[str, Any]) -> tuple[Any, Iterable[list[Any]]]:
    """Returns the dataset and its loader. Each shuffles in its usual way, and nothing is decoded."""
    from torch.utils.data import DataLoader

    url, store = f"s3://{job['bucket']}", os.environ["AWS_ENDPOINT_URL"]
    cache = os.path.join(os.environ["XDG_CACHE_HOME"], "shards")
    if job["loader"] == "reshuffle":
        import reshuffle.torch

        data = reshuffle.torch.Dataset(tail="uneven", early_start=job["early_start"])
        return data, DataLoader(data, BATCH, collate_fn=list)
    if job["loader"] == "webdataset":
        import webdataset

        shards = f"{store}/{job['bucket']}/{{0000..{job['shards'] - 1:04}}}.tar"
        data = webdataset.WebDataset(shards, shardshuffle=100, nodesplitter=webdataset.split_by_node)
        return data, DataLoader(data.shuffle(1000), BATCH, collate_fn=list, num_workers=LOADER_PROCESSES)
    if job["loader"] == "streaming":
        import streaming

        data = streaming.StreamingDataset(remote=url, local=cache, batch_size=BATCH, shuffle=True)
        return data, DataLoader(data, BATCH, collate_fn=list, num_workers=LOADER_PROCESSES)
    import litdata
    from litdata.streaming import downloader

    downloader._OBSTORE_CLIENT_OPTIONS["allow_http"] = True
    options = {"shuffle": True, "drop_last": False, "storage_options": {"endpoint_url": store}}
    data = litdata.StreamingDataset(url, cache_dir=cache, **options)
    return data, litdata.StreamingDataLoader(
        data, batch_size=BATCH, collate_fn=list, num_workers=LOADER_PROCESSES
    )


def read_plainly(job: dict[str, Any]) -> None:
    """Needs no PyTorch, so one host can run it for a hundred machines."""
    import reshuffle

    met, first_batch, ends, samples = time.time(), None, [], []
    with reshuffle.connect() as worker:
        for epoch in range(job["epochs"]):
            part = worker.epoch(epoch)
            first_batch = first_batch or time.time()
            samples.append(sum(1 for _ in part))
            ends.append(time.time())
    report(job, imported=met, met=met, first_batch=first_batch, ends=ends, samples=samples)


def report(job: dict[str, Any], **figures: object) -> None:
    with open(job["result"], "w") as result:
        json.dump({"started": STARTED, **figures}, result)


def main(job: dict[str, Any]) -> None:
    if job["loader"] == "client":
        return read_plainly(job)
    import torch.distributed

    imported = time.time()
    place = {"rank": int(os.environ["RANK"]), "world_size": int(os.environ["WORLD_SIZE"])}
    torch.distributed.init_process_group("gloo", job["rendezvous"], **place)
    met = time.time()
    (data, loader), first_batch, ends, samples = open_loader(job), None, [], []
    for epoch in range(job["epochs"]):
        if job["loader"] == "reshuffle":
            data.set_epoch(epoch)
        samples.append(0)
        for batch in loader:
            first_batch = first_batch or time.time()
            samples[-1] += len(batch)
            time.sleep(len(batch) * job["train_s_a_sample"])
        ends.append(time.time())
    report(job, imported=imported, met=met, first_batch=first_batch, ends=ends, samples=samples)
    return torch.distributed.barrier()


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
