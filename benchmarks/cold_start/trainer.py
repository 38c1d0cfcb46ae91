"""One machine's trainer. It reads its epochs through one loader, and notes when things happened.

A job with a `state` saves there at `stop_step` of its last epoch, or `resumes` from it.
"""

import json
import os
import sys
import threading
import time
from pathlib import Path
from typing import Any

from corpus import NUMBER_BYTES

STARTED = time.time()
LOADER_PROCESSES = 2


def as_columns(items: list[Any]) -> dict[str, list[Any]]:
    """Streaming's loader counts a batch by its first column."""
    return {"items": items}


def number_of(item: Any) -> int:
    if isinstance(item, tuple):
        return int(item[0].rpartition("/")[2])
    return int.from_bytes((item["bin"] if isinstance(item, dict) else item)[:NUMBER_BYTES], "little")


def open_loader(job: dict[str, Any]) -> Any:
    """Each loader shuffles in its usual way, and nothing is decoded."""
    from torch.utils.data import DataLoader

    url, store = f"s3://{job['bucket']}", os.environ["AWS_ENDPOINT_URL"]
    cache, restarts = Path(os.environ["XDG_CACHE_HOME"], "shards"), "state" in job
    batches = {"batch_size": job["batch"], "collate_fn": as_columns}
    if job["loader"] == "reshuffle":
        import reshuffle.torch

        data = reshuffle.torch.Dataset(tail="pad", early_start=job["early_start"], elastic=restarts)
        return reshuffle.torch.EpochLoader(DataLoader(data, **batches))
    batches["num_workers"] = LOADER_PROCESSES
    if job["loader"] == "webdataset":
        import webdataset

        shards = f"{store}/{job['bucket']}/{{0000..{job['shards'] - 1:04}}}.tar"
        options = {"shardshuffle": 100, "nodesplitter": webdataset.split_by_node}
        # Its cache saves a restart's downloads, but would delay a cold start's first batch.
        if restarts:
            cache.mkdir(parents=True, exist_ok=True)
            options["cache_dir"] = str(cache)
        return DataLoader(webdataset.WebDataset(shards, **options).shuffle(1000), **batches)
    if job["loader"] == "streaming":
        import streaming

        data = streaming.StreamingDataset(remote=url, local=str(cache), batch_size=job["batch"], shuffle=True)
        return streaming.StreamingDataLoader(data, **batches)
    import litdata
    from litdata.streaming import downloader

    downloader._OBSTORE_CLIENT_OPTIONS["allow_http"] = True
    options = {"shuffle": True, "drop_last": False, "storage_options": {"endpoint_url": store}}
    data = litdata.StreamingDataset(url, cache_dir=str(cache), **options)
    return litdata.StreamingDataLoader(data, **batches)


def train(job: dict[str, Any], notes: dict[str, Any]) -> None:
    import torch

    loader = open_loader(job)
    # WebDataset saves no position, so it begins the epoch again.
    is_ours, has_state = job["loader"] == "reshuffle", hasattr(loader, "state_dict")
    last, resumes = job["epochs"] - 1, job.get("resumes")
    if resumes and has_state:
        loader.load_state_dict(torch.load(job["state"], weights_only=False))
    for epoch in range(last if resumes else 0, last + 1):
        if is_ours:
            loader.set_epoch(epoch)
        notes["samples"].append(read := [])
        for step, batch in enumerate(loader, 1):
            notes.setdefault("first_batch", time.time())
            read += map(number_of, batch["items"])
            time.sleep(len(batch["items"]) * job["train_s_a_sample"])
            if is_ours:
                loader.commit(step)
            if (epoch, step) == (last, job.get("stop_step")):
                if has_state and torch.distributed.get_rank() == 0:
                    torch.save(loader.state_dict(), job["state"])
                hand_in(job, notes)
                threading.Event().wait()
        notes["ends"].append(time.time())
    hand_in(job, notes)


def read_plainly(job: dict[str, Any], notes: dict[str, Any]) -> None:
    """Needs no PyTorch, so one host can run it for a hundred machines."""
    import reshuffle

    with reshuffle.connect() as worker:
        for epoch in range(job["epochs"]):
            part = worker.epoch(epoch)
            notes.setdefault("first_batch", time.time())
            notes["samples"].append([number_of(it) for it in zip(part.keys, part, strict=True)])
            notes["ends"].append(time.time())
    hand_in(job, notes)


def hand_in(job: dict[str, Any], notes: dict[str, Any]) -> None:
    (partial := Path(job["result"] + ".new")).write_text(json.dumps(notes))
    partial.replace(job["result"])


def main(job: dict[str, Any]) -> None:
    notes = {"started": STARTED, "imported": STARTED, "met": STARTED, "ends": [], "samples": []}
    if job["loader"] == "client":
        read_plainly(job, notes)
        return
    import torch.distributed

    imported = time.time()
    place = {"rank": int(os.environ["RANK"]), "world_size": int(os.environ["WORLD_SIZE"])}
    torch.distributed.init_process_group("gloo", job["rendezvous"], **place)
    train(job, notes | {"imported": imported, "met": time.time()})
    torch.distributed.barrier()


if __name__ == "__main__":
    main(json.loads(sys.argv[1]))
