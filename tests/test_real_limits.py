"""What still holds at the proven limits. journal/the-limits-and-their-proofs.md names the others' tests."""

import shutil
from itertools import islice
from pathlib import Path

import pytest
import torch

import reshuffle
from cluster import PATIENCE_S, Cluster, output_of, wait_until, write_corpus
from framework_runs import Linear, numbers_in
from reshuffle.torch import Dataset
from test_accelerate import prepared
from test_two_masters import status_of
from web_store import serving

pytestmark = pytest.mark.filterwarnings("ignore")


@pytest.mark.parametrize("kept", ["m0", "w0"])
def test_a_change_outlives_a_restore_that_spares_one_disk(up, tmp_path, kept):
    job = up(3)
    restored = {"m0", *job.workers} - {kept}
    backups = {Path(job.nodes[name]["dir"]): tmp_path / f"{name}.old" for name in restored}
    job.epoch(0)
    for name in job.nodes:
        job.kill(name)
    for folder, backup in backups.items():
        shutil.copytree(folder, backup, ignore=shutil.ignore_patterns("*.sock"))
    for name in job.nodes:
        job.restart(name)
    wait_until(lambda: status_of(job, "m0").get("leads"), "the job goes on")
    job.command("members", "remove", "w2")
    first = job.epoch(1, ["w0", "w1"])["w1"].keys

    for name in job.nodes:
        job.kill(name)
    for folder, backup in backups.items():
        shutil.rmtree(folder)
        backup.rename(folder)
    for name in job.nodes:
        job.restart(name)
    again = job.epoch(1, ["w0", "w1"])["w1"]
    assert (list(again.members), list(again.keys)) == (["w0", "w1"], list(first))


@pytest.mark.usefixtures("corpus", "folder")
def test_a_checkpoint_of_an_epoch_that_could_not_be_noted_is_refused_after_an_addition(tmp_path):
    def dataset_of(job):
        return Dataset(job.socket("w0"), tail="uneven", timeout=PATIENCE_S)

    write_corpus(tmp_path / "news", 8)
    output_of("index", tmp_path / "corpus", "--manifest", tmp_path / "kept/job")
    with serving(tmp_path / "kept") as server:
        server.interfere = lambda it: it.command == "PUT" and "reached" in it.path and (403, b"")
        flags = ["--readers", 4, "--manifest", f"{server.url}/job"]
        with Cluster(tmp_path / "corpus", tmp_path / "first", 1, *flags) as job:
            (saver := dataset_of(job)).set_epoch(5)
            state = saver.state_dict(len(list(islice(saver, 12))))
        with Cluster(tmp_path / "corpus", tmp_path / "new", 1, *flags) as job:
            job.epoch(1)
            job.command("corpus", "add", f"news={tmp_path / 'news'}", "--highest-epoch", 1)
            resumer = dataset_of(job)
            with pytest.raises(reshuffle.StateMismatch):  # noqa: PT012, since either call may refuse it
                resumer.load_state_dict(state)
                resumer.set_epoch(5)


def test_a_programs_own_packer_under_accelerate_loses_only_what_it_holds(open_dataset, order, tmp_path):
    (saver, loader), model, held = prepared(open_dataset()), Linear(), []
    optimizer = saver.prepare(torch.optim.SGD(model.parameters()))
    for batch in islice(loader, 3):
        held += batch["x"].tolist()
        saver.backward(model(torch.tensor(held[:7]))["loss"])
        del held[:7]
        optimizer.step()
    saver.save_state(tmp_path / "saved")
    resumer, resumed = prepared(open_dataset())
    resumer.load_state(tmp_path / "saved")
    resumed.set_epoch(0)
    assert len(held) == 3
    assert [*model.trained_on, *held, *numbers_in(resumed)] == order[:101]
