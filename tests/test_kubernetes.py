"""deploy/kubernetes: its files against their schemas, and its pods as processes."""

import os
import shlex
import shutil
import subprocess

import dockerfile
import yaml
from kubeflow_trainer_api import models

from pages import ROOT, paste

DEPLOY = ROOT / "deploy/kubernetes"
RUNTIME, JOB = yaml.safe_load_all((DEPLOY / "trainjob.yaml").read_text())
POD = RUNTIME["spec"]["template"]["spec"]["replicatedJobs"][0]["template"]["spec"]["template"]["spec"]
[CONTAINER] = POD["containers"]


def test_the_dockerfile_parses_and_copies_what_exists():
    steps = dockerfile.parse_file(str(DEPLOY / "Dockerfile"))
    assert {step.cmd.lower() for step in steps} <= set(dockerfile.all_cmds())
    copied = [step.value[0] for step in steps if step.cmd == "COPY" and not step.flags]
    assert copied
    assert all((ROOT / source).exists() for source in copied)
    rust = steps[0].value[0].removeprefix("rust:").split("-")[0]
    assert f'rust-version = "{rust}"' in (ROOT / "Cargo.toml").read_text()


def test_the_resources_fit_kubeflows_schema():
    # A model drops the fields that it does not know, so a misspelt one makes the two differ.
    assert models.TrainerV1alpha1TrainingRuntime.from_dict(RUNTIME).to_dict() == RUNTIME
    assert models.TrainerV1alpha1TrainJob.from_dict(JOB).to_dict() == JOB


def mount_secret(files, mount, mode):
    """Lays files out as the kubelet does: links through `..data`, in a folder that is open to all."""
    shutil.copytree(files, mount / "..2027_01_01")
    (mount / "..data").symlink_to("..2027_01_01")
    for name in os.listdir(files):
        (mount / name).symlink_to(f"..data/{name}")
        (mount / name).chmod(mode)
    mount.chmod(0o3777)


def make_pod(folder, rank):
    """Makes the pod's volumes in a folder that stands for its /mnt, and returns its command."""
    mnt, volumes = folder / f"pod{rank}", {volume["name"]: volume for volume in POD["volumes"]}
    mnt.mkdir()
    for mount in CONTAINER["volumeMounts"]:
        path, volume = mnt / mount["mountPath"].split("/", 2)[2], volumes[mount["name"]]
        if secret := volume.get("secret"):
            role = secret["secretName"].removeprefix("reshuffle-")
            mount_secret(folder / "credentials" / role, path, secret["defaultMode"])
        elif "emptyDir" in volume:
            path.mkdir()
            path.chmod(0o2777)
    trainer = JOB["spec"]["trainer"]
    variables = {variable["name"]: variable["value"] for variable in CONTAINER["env"]} | {
        "PET_NNODES": trainer["numNodes"],
        "PET_NPROC_PER_NODE": 1,
        "PET_NODE_RANK": rank,
        "PET_MASTER_ADDR": "127.0.0.1",
        "PET_MASTER_PORT": 29500,
    }
    words = [
        "env",
        *(f"{name}={value}" for name, value in variables.items()),
        *trainer["command"],
        *trainer["args"],
    ]
    return shlex.join(words).replace("/mnt/shared", str(folder / "shared")).replace("=/mnt", f"={mnt}")


def test_the_pods_train_with_credentials_from_secrets(tmp_path, digits):
    subprocess.run(["reshuffle", "credentials", tmp_path / "credentials"], check=True)
    shutil.copytree(digits, tmp_path / "shared/digits")
    printed = paste(f"exec 2>&1\n{make_pod(tmp_path, 1)} &\n{make_pod(tmp_path, 0)}\nwait $!", tmp_path)
    assert "on w0 w1" in printed
    assert ":7400" in printed
    assert (tmp_path / "shared/model.pt").exists()
