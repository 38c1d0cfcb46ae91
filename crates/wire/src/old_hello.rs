//! A worker's hello as the masters of earlier releases read it. It only shows such a master that the worker lives, so that
//! it is not evicted during an upgrade. The worker sends nothing else in that version, and so neither votes nor reports.

use bytes::Bytes;
use reshuffle_plan::DiskLimit;
use serde::Serialize;

use crate::{
    control::{LaunchId, RoleInfo, Term, ToMaster},
    frame::Incarnation,
    message::checksum,
    version::HEADER_MARK,
};

const OF_0_1_0: u8 = 17;
const OF_0_2_0: u8 = 20;
const OF_0_3_0: u8 = 22;

/// The whole message, if this is a worker's hello and a release had that version of the nodes' protocol.
pub fn encode(version: u8, hello: &ToMaster) -> Option<Bytes> {
    let ToMaster::Hello { name, incarnation, role, .. } = hello else { return None };
    let RoleInfo::Worker(info) = &**role else { return None };
    let mut body = vec![HEADER_MARK, version];
    match version {
        OF_0_3_0 => {
            // The worker may have got its `--job` with the upgrade, and that master would turn it away for it.
            let mut hello = hello.clone();
            if let (ToMaster::Hello { job, .. }, Some(held)) = (&mut hello, &info.holder.record) {
                job.clone_from(&held.name);
            }
            rmp_serde::encode::write_named(&mut body, &hello).ok()?;
            body.extend(checksum(&body));
        }
        OF_0_1_0 | OF_0_2_0 => {
            let (role, voter) = (Role::Worker { disk: info.disk, launch: info.launch }, Voter::default());
            let hello = Message::Hello { term_seen: Term(0), name, incarnation: *incarnation, role, voter };
            rmp_serde::encode::write_named(&mut body, &hello).ok()?;
        }
        _ => return None,
    }
    Some([&(body.len() as u32).to_le_bytes()[..], &body].concat().into())
}

/// Up to 0.2.0, of a worker that remembers nothing.
#[derive(Serialize)]
enum Message<'a> {
    Hello { term_seen: Term, name: &'a str, incarnation: Incarnation, role: Role, voter: Voter },
}

#[derive(Serialize)]
enum Role {
    Worker { disk: DiskLimit, launch: Option<LaunchId> },
}

#[derive(Default, Serialize)]
struct Voter {
    promised: Ballot,
    is_caught_up: bool,
    knows_other_masters: bool,
}

#[derive(Default, Serialize)]
struct Ballot {
    term: u64,
    master: u32,
}

#[cfg(test)]
mod tests {
    use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};

    use super::*;
    use crate::{
        control::{RunId, WorkerInfo},
        message::LENGTH_BYTES,
        record::{Decisions, JobRecord, RecordLabel},
    };

    #[test]
    fn a_master_of_0_3_0_hears_only_the_name_that_the_workers_folder_has() {
        for held in [None, "new".parse().ok()] {
            let spec = JobSpec::of_sizes(SchemeKind::Ring, 0.5, SizeProfile::of(4, |_| 1));
            let decided = Decisions::first(held.clone(), spec, Membership::numbered(1).unwrap());
            let mut info = WorkerInfo::default();
            info.holder.record = Some(RecordLabel::of(&JobRecord::origin(RunId(1), decided)));
            let (job, name, role) = ("new".parse().ok(), "w0".into(), RoleInfo::Worker(info).into());
            let hello = ToMaster::Hello { job, term_seen: Term(0), name, incarnation: Incarnation(1), role };
            let sent = rmp_serde::from_slice(&encode(OF_0_3_0, &hello).unwrap()[LENGTH_BYTES + 2..]).unwrap();
            assert!(matches!(sent, ToMaster::Hello { job, .. } if job == held));
        }
    }
}
