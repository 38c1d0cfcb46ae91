use super::*;

/// The machines, the rank, the head and the master's port.
fn place(variables: &str, command: &str) -> Result<String> {
    let environment = |name: &str| {
        let mut pairs = variables.split_whitespace().filter_map(|pair| pair.split_once('='));
        pairs.find(|(set, _)| *set == name).map(|(_, value)| value.into())
    };
    let command: Vec<_> = shlex::split(command).unwrap().into_iter().map(OsString::from).collect();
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
        ("", "torchrun --nnodes 2 --node-rank 1 --master-addr [fd00::1] t.py", "2 1 fd00::1:7400"),
        ("NNODES=2 NODE_RANK=1 MASTER_ADDR=[fd00::1]", "t", "2 1 fd00::1:7400"),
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
fn no_spelling_of_an_option_hides_those_after_it() {
    let torchruns =
        ["-t3", "-t 3", "-t=3", "-r0:1,1:2", "-m", "-mt3", "-mt 3", "--mod", "--v", "--no_py", "--new"];
    for option in torchruns {
        let command =
            format!("python -mtorch.distributed.run {option} --nn 2 --node 1 --master_a a t --nnodes 9");
        assert_eq!(place("", &command).unwrap(), "2 1 a:7400", "{option}");
    }
    for option in ["-q", "-qm", "-t3", "-t 3", "--use_fsdp", "--new", "--gpu_ids 0,1", "--log_dir a.py"] {
        let command =
            format!("accelerate launch {option} --num_machines 2 --machine_rank 1 -m t --num_machines 9");
        assert_eq!(place("MASTER_ADDR=a", &command).unwrap(), "2 1 a:7400", "{option}");
    }
}

#[test]
fn the_second_of_two_machines_with_four_processes_each_finds_its_place() {
    for (variables, command) in [
        ("WORLD_SIZE=8 RANK=1 PET_NNODES=2 PET_NODE_RANK=1 PET_NPROC_PER_NODE=4 MASTER_ADDR=a", "t"),
        ("WORLD_SIZE=8 LOCAL_WORLD_SIZE=4 NODE_RANK=1 MASTER_ADDR=a", "t"),
        ("WORLD_SIZE=8 LOCAL_WORLD_SIZE=4 RANK=4 MASTER_ADDR=a", "t"),
        ("WORLD_SIZE=8 NUM_NODES=2 NODE_RANK=1 MASTER_ADDR=a", "t"),
        ("WORLD_SIZE=8 RANK=4 GROUP_WORLD_SIZE=2 GROUP_RANK=1 MASTER_ADDR=a", "t"),
        ("WORLD_SIZE=8 AZUREML_NODE_COUNT=2 NODE_RANK=1 MASTER_ADDR=a", "t"),
        (r#"WORLD_SIZE=8 SM_HOSTS=["b","a"] SM_CURRENT_HOST=b"#, "t"),
        ("SM_HOST_COUNT=2 SM_CURRENT_HOST_RANK=1 SM_MASTER_ADDR=a", "t"),
        ("SKYPILOT_NUM_NODES=2 SKYPILOT_NODE_RANK=1 SKYPILOT_NODE_IPS=a", "t"),
        ("OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=1 OMPI_COMM_WORLD_LOCAL_SIZE=1 MASTER_ADDR=a", "t"),
        ("PMI_SIZE=2 PMI_RANK=1 SLURM_STEP_NODELIST=a,b SLURM_STEP_NUM_TASKS=2 SLURM_LOCALID=0", "t"),
        ("NNODES=2 NODE_RANK=1 MASTER_ADDR=a MASTER_PORT=tcp://10.0.0.1:80", "t"),
        ("WORLD_SIZE=8", "env NNODES=2 NODE_RANK=1 MASTER_ADDR=a t"),
        ("WORLD_SIZE=8", "deepspeed -H hosts --no_ssh --num_nodes 2 --node_rank=1 --master_addr a t"),
        ("WORLD_SIZE=8", "fabric run --devices 4 --num_nodes 2 --node-rank 1 --main-address a t"),
        ("NNODES=2 NODE_RANK=1 MASTER_ADDR=a", "python t.py --strategy deepspeed --num_nodes 2"),
        ("NNODES=2 NODE_RANK=1 MASTER_ADDR=a", "sh -c 'torchrun --nnodes $NNODES t'"),
    ] {
        assert_eq!(place(variables, command).unwrap(), "2 1 a:7400", "{variables} {command}");
    }
}

#[test]
fn accelerates_settings_file_gives_what_its_command_line_lacks() {
    let home = tempfile::tempdir().unwrap();
    let file = home.path().join("accelerate/default_config.yaml");
    std::fs::create_dir(file.parent().unwrap()).unwrap();
    std::fs::write(
        &file,
        "machine_rank: 0\nmain_process_ip: 'a' # the head\nnum_machines: 2\nnum_processes: 8",
    )
    .unwrap();
    let (given, default) =
        (format!("--config_file {}", file.display()), format!("HF_HOME={}", home.path().display()));
    assert_eq!(place("", &format!("accelerate launch {given} --machine_rank 1 t")).unwrap(), "2 1 a:7400");
    assert_eq!(place(&default, "accelerate launch t").unwrap(), "2 0 a:7400");
    assert_eq!(place(&default, "python t.py").unwrap(), ALONE);
    assert_eq!(place(&default, "accelerate launch --cpu t").unwrap(), ALONE);

    std::fs::write(&file, "machine_rank: 0\nnum_machines: 2").unwrap();
    assert_eq!(place(&default, "accelerate launch t").unwrap(), ALONE);
    assert_eq!(place(&default, "accelerate launch --main_process_ip b t").unwrap(), "2 0 b:7400");
    assert_eq!(
        place(&default, "accelerate launch --main_process_ip b --machine_rank 1 t").unwrap(),
        "2 1 b:7400"
    );
}

#[test]
fn the_rendezvous_settings_say_which_machine_hosts_torchruns_endpoint() {
    let is_host = |flags: &PlaceFlags, command: &str| {
        let command = Vec::from_iter(shlex::split(command).unwrap().into_iter().map(OsString::from));
        Place::find(flags, &command, &|_| None).unwrap().is_host
    };
    let (none, torchrun) =
        (PlaceFlags::default(), "torchrun --nnodes 2 --rdzv-backend c10d --rdzv-endpoint a");
    let accelerate = "accelerate launch --num_machines 2 --main_process_ip a --rdzv_backend c10d";
    for launcher in [torchrun, accelerate] {
        for (settings, expected) in
            [("is_host=1", true), ("timeout=9, is_host = True", true), ("is_host=0", false), ("a=1", false)]
        {
            assert_eq!(
                is_host(&none, &format!("{launcher} --rdzv_conf '{settings}' t")),
                expected,
                "{settings}"
            );
        }
    }
    let other_head = PlaceFlags { head: Some("b".into()), ..none };
    assert!(!is_host(&other_head, &format!("{torchrun} --rdzv-conf is_host=1 t")));
}

#[test]
fn a_place_that_is_left_open_is_refused_with_what_settles_it() {
    let four_tasks = "SLURM_STEP_NODELIST=a,b SLURM_STEP_NUM_TASKS=4 SLURM_PROCID=1 SLURM_LOCALID=1";
    for (variables, command, remedy) in [
        ("NODE_RANK=1 MASTER_ADDR=a", "t", "NNODES"),
        ("NNODES=2 WORLD_SIZE=8 RANK=4", "t", "4 by $RANK"),
        ("WORLD_SIZE=6 LOCAL_WORLD_SIZE=4 NODE_RANK=1", "t", "--machines"),
        ("WORLD_SIZE=8 RANK=0 LOCAL_WORLD_SIZE=4 LOCAL_RANK=0", "t", "in front of that launcher"),
        ("OMPI_COMM_WORLD_SIZE=2 OMPI_COMM_WORLD_RANK=0 OMPI_COMM_WORLD_LOCAL_SIZE=1", "t", "--head"),
        (four_tasks, "torchrun --nnodes 2 t", "--ntasks-per-node 1"),
        ("", "deepspeed --num_nodes 2 --no_ssh_check t", "--no_ssh"),
        ("", "bash -ec 'cd work && torchrun --nnodes=2 t'", "--machines"),
        ("N=2", "sh -c 'accelerate launch --num_machines ${N} t'", "--machines"),
    ] {
        let error = place(variables, command).unwrap_err().to_string();
        assert!(error.contains(remedy), "{error}");
    }
}

#[test]
fn what_is_not_meant_for_the_launch_is_ignored() {
    assert_eq!(place("", "torchrun -m train --nnodes 4").unwrap(), ALONE);
    assert_eq!(place("", "python train.py --nnodes 4").unwrap(), ALONE);
    assert_eq!(place("", "accelerate launch --multi_gpu t.py --num_machines 4").unwrap(), ALONE);
    assert_eq!(place("NUM_NODES=4", "sh -c 'torchrun --nnodes 1 t'").unwrap(), ALONE);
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
        ("MASTER_ADDR=r2gpu07 NNODES=2 NODE_RANK=1 SLURM_STEP_NUM_NODES=1", false),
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
