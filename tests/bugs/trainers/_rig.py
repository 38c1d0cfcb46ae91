"""What the cases share: a small real job, ranks under torchrun, and the exit codes.

A sample is the file `train/N.bin` or `val/N.bin`, and its item is {"x": N}.
"""

import contextlib
import json
import logging
import os
import signal
import subprocess
import sys
import tempfile
import time
import traceback
import warnings
from collections import Counter
from pathlib import Path

os.environ.setdefault("OMP_NUM_THREADS", "1")
warnings.filterwarnings("ignore")

# With CONTROL=1 a case leaves out its trigger, and should pass.
CONTROL = bool(os.environ.get("CONTROL"))


def decode(key, _sample):
    return {"x": int(Path(key).stem)}


def end_group(process):
    """Ends a process that we started, and all that it started."""
    for number in (signal.SIGTERM, signal.SIGKILL):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, number)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(10)


@contextlib.contextmanager
def scratch():
    """Works in a new folder, and removes it."""
    before = os.getcwd()
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        try:
            yield
        finally:
            os.chdir(before)


@contextlib.contextmanager
def up(*flags):
    """Runs `reshuffle up` on the folder `corpus`, and gives the workers' sockets."""
    argv = ["reshuffle", "up", "--corpus", "corpus", "--dir", "run", "--seed", "41", *flags]
    with open("up.log", "w") as log:
        process = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)
    try:
        deadline = time.monotonic() + 60
        while not Path("run/cluster.json").exists():
            assert process.poll() is None, Path("up.log").read_text()
            assert time.monotonic() < deadline, Path("up.log").read_text()
            time.sleep(0.05)
        nodes = json.loads(Path("run/cluster.json").read_text())["nodes"]
        yield [str(Path(node["socket"]).absolute()) for node in nodes if node["role"] == "worker"]
    finally:
        end_group(process)


@contextlib.contextmanager
def job(samples, workers=1, held_out=0, flags=()):
    """The same on a new corpus, in a new working directory."""
    with scratch():
        for name, count in (("train", samples), ("val", held_out)):
            for number in range(count):
                Path("corpus", name).mkdir(parents=True, exist_ok=True)
                Path("corpus", name, f"{number}.bin").write_bytes(number.to_bytes(4, "big") * 500)
        with up("--workers", str(workers), *flags, *["--validation", "val"] * bool(held_out)) as sockets:
            yield sockets


def on_ranks(count, function, *arguments, timeout=100):
    """Calls a function of the running script on each rank under torchrun, and gives what each returned."""
    call = json.dumps([function.__name__, arguments])
    argv = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--nproc-per-node", str(count)]
    with open("ranks.log", "w") as log:
        launcher = subprocess.Popen(
            [*argv, SCRIPT],
            env=os.environ | {"CASE_CALL": call},
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        assert launcher.wait(timeout) == 0, Path("ranks.log").read_text()[-4000:]
    finally:
        end_group(launcher)
    return [json.loads(Path(f"rank{rank}.json").read_text()) for rank in range(count)]


def own_socket(sockets):
    return sockets[int(os.environ["RANK"]) * len(sockets) // int(os.environ["WORLD_SIZE"])]


def judge(trained, samples, epochs=1):
    """None if each sample was trained on once in each epoch, and else what went wrong."""
    got, wanted = Counter(trained), Counter(list(range(samples)) * epochs)
    missed, extra = (wanted - got).total(), (got - wanted).total()
    return f"{missed} missed and {extra} repeated of {samples * epochs}" if missed or extra else None


def quiet_lightning(**options):
    import lightning

    logging.getLogger("lightning.pytorch").setLevel(logging.ERROR)
    quiet = {"logger": False, "enable_progress_bar": False, "enable_model_summary": False}
    return lightning.Trainer(accelerator="cpu", **quiet | options)


def lightning_module():
    """A module whose `trained` lists the samples that reached its training step."""
    import lightning
    import torch

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight, self.trained = torch.nn.Parameter(torch.ones(1)), []

        def training_step(self, batch):
            self.trained += batch["x"].tolist()
            return (self.weight * batch["x"]).mean()

        def configure_optimizers(self):
            return torch.optim.SGD(self.parameters(), lr=0)

    return Module


def counting_model(samples):
    """A model with one weight for each sample, which changes only when a step trains on that sample."""
    import torch

    class Model(torch.nn.Module):
        def __init__(self):
            super().__init__()
            self.weights, self.trained = torch.nn.Parameter(torch.zeros(samples)), []

        def forward(self, x):
            self.trained += x.tolist()
            return {"loss": -self.weights[x].sum()}

    return Model()


def hf_arguments(**options):
    import transformers

    quiet = {"use_cpu": True, "disable_tqdm": True, "logging_strategy": "no", "report_to": []}
    return transformers.TrainingArguments("out", **quiet | options)


SCRIPT = os.path.abspath(sys.argv[0])


def run(main):
    """`main` returns what went wrong, or None. Exits with 1, 0, or 2 if it could not judge."""
    if call := os.environ.get("CASE_CALL"):
        name, arguments = json.loads(call)
        result = getattr(sys.modules["__main__"], name)(*arguments)
        Path(f"rank{os.environ['RANK']}.json").write_text(json.dumps(result))
        sys.modules["torch.distributed"].barrier()
        os._exit(0)  # Gloo's threads may abort a normal exit
    try:
        problem = main()
    except BaseException as error:
        traceback.print_exc()
        print(f"could not judge: {error!r:.200}")
        sys.exit(2)
    print(f"BUG: {problem}" if problem else "ok: the right samples, or a clear error")
    sys.exit(1 if problem else 0)
