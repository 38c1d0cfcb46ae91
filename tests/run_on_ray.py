"""Runs examples/train_ray.py on a Ray cluster of three nodes, and fails it twice: run_on_ray.py DIGITS FOLDER

Two nodes train. First `reshuffle run` is killed on one, and then the whole Ray node that has our master,
so that the third takes its place. Each attempt's record goes to FOLDER/attemptN.
"""

import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

import psutil
import ray.train
from ray.cluster_utils import Cluster

from training_record import start_recording

TESTS = Path(__file__).parent
EPOCHS = 2
# Each attempt's steps up to its last checkpoint. An epoch has 47.
CHECKPOINT_AFTER = (15, 47)
LOST_STEPS = 2


def recorded(train, folder):
    """The example's training function, which at a given step waits to be failed."""

    def train_and_record(config):
        attempt = len(list(folder.glob("attempt*/failed")))
        record = folder / f"attempt{attempt}"
        record.mkdir(exist_ok=True)

        def await_failure():
            ray.train.get_all_reported_checkpoints()  # returns once Ray has them all
            if ray.train.get_context().get_world_rank() == 0:
                (record / "ready.new").write_text(f"{ray.get_runtime_context().get_node_id()} {os.getpid()}")
                (record / "ready.new").rename(record / "ready")
            threading.Event().wait()

        steps = CHECKPOINT_AFTER[attempt] + LOST_STEPS if attempt < len(CHECKPOINT_AFTER) else None
        start_recording(record, steps, await_failure)
        train(config)

    return train_and_record


def fail_twice(cluster, folder):
    def await_first_rank(attempt):
        ready = folder / f"attempt{attempt}/ready"
        while not ready.exists():  # the test's timeout bounds this
            time.sleep(0.05)
        ready.with_name("failed").touch()
        node_id, pid = ready.read_text().split()
        return node_id, psutil.Process(int(pid))

    _, first_rank = await_first_rank(0)
    (run,) = (child for child in first_rank.children() if child.cmdline()[1:2] == ["run"])
    run.send_signal(signal.SIGKILL)

    node_id, _ = await_first_rank(1)
    (node,) = (node for node in cluster.worker_nodes if node.node_id == node_id)
    cluster.remove_node(node, allow_graceful=False)


def main():
    digits, folder = map(Path, sys.argv[1:])
    sys.path.append(str(TESTS.parent / "examples"))
    import train_ray

    small = {"object_store_memory": 80_000_000}
    cluster = Cluster(
        initialize_head=True, head_node_args={"num_cpus": 0, "include_dashboard": False, **small}
    )
    with contextlib.ExitStack() as stack:
        stack.callback(cluster.shutdown)
        stack.callback(ray.shutdown)
        for number in range(3):
            # A node's Train workers inherit this, so each node has a disk of its own.
            os.environ["RESHUFFLE_DIR"] = str(folder / f"disk{number}")
            cluster.add_node(num_cpus=1, **small)
        os.environ["RAY_ADDRESS"] = cluster.address
        threading.Thread(target=fail_twice, args=(cluster, folder), daemon=True).start()
        train_ray.train = recorded(train_ray.train, folder)
        sys.argv[1:] = map(str, [digits, folder / "output", f"--epochs={EPOCHS}"])
        sys.argv += ["--credentials", str(folder / "credentials")]
        train_ray.main()


if __name__ == "__main__":
    main()
