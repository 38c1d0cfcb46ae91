use super::*;

/// The machines, the rank, the head and the master's port.
fn place(variables: &str, command: &str) -> Result<String> {
    let environment = |name: &str| {
        let mut pairs = variables.split_whitespace().filter_map(|pair| pair.split_once('='));
        pairs.find(|(set, _)| *set == name).map(|(_, value)| value.into())
    };
    let command: Vec<_> = command.split(' ').map(OsString::from).collect();
    let Place { machines, rank, head, master_port, .. } =
        Place::find(&PlaceFlags::default(), &command, &environment)?;
    Ok(format!("{machines} {} {head}:{master_port}", rank.map_or("?".into(), |rank| rank.to_string())))
}

const SLURM: &str = "SLURM_STEP_NODELIST=r[2-3]gpu[07-09,12],cpu1 SLURM_STEP_NUM_TASKS=9 SLURM_PROCID=5";
const ALONE: &str = "1 0 127.0.0.1:7400";

#[test]
fn each_launcher_gives_a_place() {
    for (variables, command, expected) in [
        ("", "python train.py", ALONE),
        ("", "torchrun --nnodes 4 --node_rank=2 --master-addr a --master-port 29501 t.py", "4 2 a:15003"),
        (
            "",
            "python -m torch.distributed.run --no-python --nnode=2 --node-rank 1 --master_addr a t",
            "2 1 a:7400",
        ),
        (
            "",
            "/env/bin/torchrun --nnodes 2 --node-rank 1 --rdzv-endpoint [fd00::1]:29500 t.py",
            "2 1 fd00::1:7400",
        ),
        ("NODE_RANK=0", "torchrun --nnodes 2:4 --rdzv-backend c10d --rdzv-endpoint a t.py", "2:4 ? a:7400"),
        (
            "",
            "/env/bin/accelerate launch --multi_gpu --num_machines 4 --machine-rank=2 --main_process_ip a \
             --main_process_port 29501 t.py",
            "4 2 a:15003",
        ),
        (
            "",
            "python -m accelerate.commands.launch --num_machines=2 --machine_rank 0 --main_process_ip a \
             --rdzv_backend c10d t.py",
            "2 ? a:7400",
        ),
        ("PET_NNODES=3 PET_NODE_RANK=1 PET_MASTER_ADDR=a", "./train.sh", "3 1 a:7400"),
        ("NNODES=3 NODE_RANK=1 MASTER_ADDR=a MASTER_PORT=29502", "torchrun t.py", "3 1 a:15005"),
        ("WORLD_SIZE=3 RANK=2 MASTER_ADDR=a", "python t.py", "3 2 a:7400"),
        (SLURM, "torchrun --nproc-per-node 8 t.py", "9 5 r2gpu07:7400"),
        ("SLURM_STEP_NODELIST=a,b[1-2] SLURM_STEP_NUM_TASKS=3 SLURM_PROCID=0", "t", "3 0 a:7400"),
    ] {
        assert_eq!(place(variables, command).unwrap(), expected, "{variables} {command}");
    }
}

#[test]
fn what_is_not_meant_for_the_launch_is_ignored() {
    assert_eq!(place("", "torchrun -m train --nnodes 4").unwrap(), ALONE);
    assert_eq!(place("", "python train.py --nnodes 4").unwrap(), ALONE);
    assert_eq!(place("", "accelerate launch --multi_gpu t.py --num_machines 4").unwrap(), ALONE);
    assert_eq!(place(SLURM, "torchrun --standalone t.py").unwrap(), ALONE);
    assert_eq!(place("SLURM_JOB_NODELIST=n[1-3] SLURM_NNODES=3 SLURM_PROCID=0", "t").unwrap(), ALONE);
}

#[test]
fn a_mistake_is_traced_to_its_source() {
    let error = |variables, command| place(variables, command).unwrap_err().to_string();
    assert!(error("NNODES=many", "t").starts_with("$NNODES is \"many\""));
    assert!(error("", "torchrun --nnodes 4:2 t.py").starts_with("torchrun's --nnodes"));
    assert!(error("NNODES=2 NODE_RANK=2", "t").contains("count ranks from 0"));
}

#[test]
fn the_ports_that_follow_from_torchruns_are_never_that_one() {
    for port in 1..=u16::MAX {
        let master = master_port_beside(Some(port));
        assert!(port != master && port != master - 1, "{port}");
    }
}

/// Whether machines with these variables are of different jobs, if both are given these flags.
fn differ(flags: &PlaceFlags, ours: &str, theirs: &str) -> bool {
    let marks = |variables: &str| {
        let environment = |name: &str| {
            let mut pairs = variables.split(' ').filter_map(|pair| pair.split_once('='));
            pairs.find(|(set, _)| *set == name).map(|(_, value)| value.into())
        };
        Place::find(flags, &["t".into()], &environment).unwrap().marks
    };
    marks(ours).difference(&marks(theirs)).is_some()
}

#[test]
fn slurms_jobs_differ_unless_a_launch_takes_several() {
    let (flags, first) = (PlaceFlags::default(), format!("{SLURM} SLURM_JOB_ID=1"));
    for (variables, expected) in [
        ("", true),
        ("MASTER_ADDR=r2gpu07", true),
        ("PET_RDZV_ENDPOINT=r2gpu07 NNODES=2:9", true),
        ("NNODES=10", true),
        ("MASTER_ADDR=r2gpu07 NNODES=10", false),
        ("MASTER_ADDR=r2gpu07 NNODES=9 NODE_RANK=5 SLURM_STEP_NUM_NODES=1", true),
        ("MASTER_ADDR=r2gpu07 NNODES=2 NODE_RANK=1 SLURM_STEP_NUM_NODES=2", true),
        ("MASTER_ADDR=r2gpu07 NNODES=2:10", false),
    ] {
        assert_eq!(
            differ(&flags, &first, &format!("{SLURM} SLURM_JOB_ID=2 {variables}")),
            expected,
            "{variables}"
        );
    }
    assert!(!differ(&flags, &first, "NNODES=9 MASTER_PORT=29500"));
}

#[test]
fn torchruns_ports_tell_jobs_apart_at_a_port_of_ours_unless_each_machine_has_its_own_torchrun() {
    let flags = PlaceFlags { port: Some(7600), machines: "2".parse().ok(), ..PlaceFlags::default() };
    assert!(differ(&flags, "MASTER_PORT=29501", "MASTER_PORT=29502"));
    assert!(differ(&flags, "NNODES=2 MASTER_PORT=29501", "NNODES=2"));
    assert!(!differ(&flags, "PET_NNODES=1 MASTER_PORT=29501", "PET_NNODES=1 MASTER_PORT=29502"));
}
