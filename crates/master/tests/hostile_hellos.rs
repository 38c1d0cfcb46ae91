//! What callers with the worker's key can make a master keep. This measures the process, so it has a file to itself.

mod common;

use common::Stage;
use reshuffle_node::LinkId;
use reshuffle_plan::Portion;
use reshuffle_wire::control::{Course, RoleInfo, WorkerInfo};

fn resident_mb() -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let kilobytes = status.split("VmRSS:").nth(1).and_then(|rest| rest.split_whitespace().next());
    kilobytes.unwrap().parse::<u64>().unwrap() / 1000
}

#[test]
fn long_hellos_do_not_add_up() {
    let names = Vec::from_iter((0..16_000).map(|number| format!("{number:0128}"))).join(",");
    let with_a_course = |caller: u64| {
        let jump = Portion { epoch: 1, checkpoint: Some(format!("{names}:{caller}").parse().unwrap()) };
        WorkerInfo { course: Course { jump: Some(jump), ..Default::default() }, ..Default::default() }
    };
    let with_addresses = |_| WorkerInfo { masters: vec!["a:1".into(), names.clone()], ..Default::default() };
    let kinds: [(bool, &dyn Fn(u64) -> WorkerInfo); 3] =
        [(false, &with_addresses), (false, &with_a_course), (true, &with_a_course)];
    let before_mb = resident_mb();
    for (kind, (is_namesake, info)) in kinds.into_iter().enumerate() {
        let mut stage = Stage::new(1, Default::default());
        stage.greet_as_worker(LinkId(1), "w0");
        for caller in 2..102 {
            let name = if is_namesake { "w0".into() } else { format!("guest{caller}") };
            let info = WorkerInfo { folder_secret: caller, ..info(caller) };
            stage.greet(LinkId(caller), &name, RoleInfo::Worker(info));
        }
        let grown_mb = resident_mb().saturating_sub(before_mb);
        assert!(grown_mb < 100, "hellos of kind {kind} take {grown_mb} MB");
    }
}
