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
            rmp_serde::encode::write_named(&mut body, hello).ok()?;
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
