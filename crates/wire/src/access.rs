//! Which role may send which message.
//!
//! Credentials prove a role. Whoever dials a link names the role that it expects, and the handshake fails
//! unless the peer has it, so all that comes back is that role's to say. Whoever accepts a link can be
//! called by any role, and applies [`check`] to each message before its state machine sees it.
//! `docs/security.md` says what this does and does not prevent.

use std::fmt;

use crate::{
    control::{self, ToMaster},
    message::{MAX_MESSAGE_BYTES, decode_head},
    relay::{Caller, ToRelay},
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Master,
    Sender,
    Relay,
    Worker,
    /// Reads the status and the metrics, and changes the membership.
    Operator,
    /// Only reads the status and the metrics.
    Monitor,
}

impl Role {
    pub const ALL: [Self; 6] =
        [Self::Master, Self::Sender, Self::Relay, Self::Worker, Self::Operator, Self::Monitor];
    /// The roles that may read the status and the metrics, the least powerful first.
    pub const READERS: &[Self] = &[Self::Monitor, Self::Operator, Self::Master];

    pub fn name(self) -> &'static str {
        match self {
            Self::Master => "master",
            Self::Sender => "sender",
            Self::Relay => "relay",
            Self::Worker => "worker",
            Self::Operator => "operator",
            Self::Monitor => "monitor",
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(self.name())
    }
}

/// An act, and the roles that may do it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Permission {
    /// Completes "may not ...".
    pub act: &'static str,
    pub roles: &'static [Role],
}

const ACT_AS_MASTER: Permission = Permission { act: "act as a master", roles: &[Role::Master] };
const ACT_AS_WORKER: Permission = Permission { act: "act as a worker", roles: &[Role::Worker] };
const ACT_AS_SENDER: Permission = Permission { act: "act as a sender", roles: &[Role::Sender] };
const ACT_AS_RELAY: Permission = Permission { act: "act as a relay", roles: &[Role::Relay] };
const USE_RELAY: Permission = Permission { act: "use a relay", roles: &[Role::Worker, Role::Sender] };
const CHOOSE_MASTER: Permission =
    Permission { act: "act as a node", roles: &[Role::Worker, Role::Sender, Role::Relay] };
const CHANGE_MEMBERS: Permission = Permission { act: "change the membership", roles: &[Role::Operator] };
const READ_STATUS: Permission = Permission { act: "read the status", roles: Role::READERS };
pub const READ_METRICS: Permission = Permission { act: "read the metrics", roles: Role::READERS };
pub const CHECK_NETWORK: Permission =
    Permission { act: "join a test of the network", roles: &[Role::Worker] };
pub const READ_A_SHARE: Permission =
    Permission { act: "read a sender's share of the corpus", roles: &[Role::Sender, Role::Master] };
const SAY_SO_MUCH: &str = "send so long a message";
const CALL_OTHERS: Permission = Permission { act: "call an operator or a monitor", roles: &[] };

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the {caller}'s credentials may not {act}")]
pub struct Forbidden {
    caller: Role,
    act: &'static str,
}

impl Permission {
    pub fn check(self, caller: Role) -> Result<(), Forbidden> {
        if self.roles.contains(&caller) { Ok(()) } else { Err(Forbidden { caller, act: self.act }) }
    }
}

/// Checks that `caller` may send this message to `listener`.
///
/// A message that cannot be decoded passes: the listener cannot read it either, and knows best how to answer it.
pub fn check(caller: Role, listener: Role, body: &[u8]) -> Result<(), Forbidden> {
    // Before it is decoded, since that takes the listener's time.
    if body.len() > longest_message_bytes(caller, listener) {
        return Err(Forbidden { caller, act: SAY_SO_MUCH });
    }
    let needed = match listener {
        Role::Master => decode_head(body).map(|(message, _)| needed_at_master(&message)),
        Role::Relay => decode_head(body).map(|(message, _)| needed_at_relay(&message)),
        Role::Sender | Role::Worker => Ok(ACT_AS_WORKER),
        Role::Operator | Role::Monitor => Ok(CALL_OTHERS),
    };
    needed.map_or(Ok(()), |permission| permission.check(caller))
}

/// Far more than an honest caller needs.
fn longest_message_bytes(caller: Role, listener: Role) -> usize {
    match (caller, listener) {
        // These list workers, or carry samples.
        (Role::Worker | Role::Operator | Role::Master, Role::Master) | (Role::Sender, Role::Relay) => {
            MAX_MESSAGE_BYTES
        }
        // A machine brings its job's record, with the dropped samples, to the head of a launch.
        (Role::Worker, Role::Worker) => 8 << 20,
        (Role::Worker, _) | (Role::Sender | Role::Relay, Role::Master) => 1 << 20,
        _ => 16 << 10,
    }
}

// Neither table has a catch-all arm, so a new message does not compile until it is given its roles.

pub fn needed_at_master(message: &ToMaster) -> Permission {
    match message {
        ToMaster::Hello { role, .. } => match **role {
            control::RoleInfo::Worker(_) => ACT_AS_WORKER,
            control::RoleInfo::Sender { .. } => ACT_AS_SENDER,
            control::RoleInfo::Relay { .. } => ACT_AS_RELAY,
        },
        ToMaster::Worker(_)
        | ToMaster::Checkpoint(_)
        | ToMaster::Needs { .. }
        | ToMaster::NeedsPage { .. }
        | ToMaster::CheckRecord { .. }
        | ToMaster::Pong { .. }
        | ToMaster::AskLaunch { .. }
        | ToMaster::ShowDrops { .. }
        | ToMaster::Vote(_) => ACT_AS_WORKER,
        ToMaster::AskLedger { .. } | ToMaster::Ballot(_) => ACT_AS_MASTER,
        ToMaster::AskStanding | ToMaster::Leaving { .. } => CHOOSE_MASTER,
        ToMaster::Sender(_)
        | ToMaster::AskCorpus { .. }
        | ToMaster::Sent { .. }
        | ToMaster::SenderTallies(_)
        | ToMaster::NextPage => ACT_AS_SENDER,
        ToMaster::Tallies(_) | ToMaster::RelayLoad(_) => ACT_AS_RELAY,
        ToMaster::AskStatus => READ_STATUS,
        ToMaster::Init
        | ToMaster::ExcuseLedgers { .. }
        | ToMaster::ChangeMembers { .. }
        | ToMaster::ChangeCorpus(_)
        | ToMaster::TakeIn { .. }
        | ToMaster::LetGo(_)
        | ToMaster::VouchForUnsealed { .. }
        | ToMaster::EndLaunch { .. } => CHANGE_MEMBERS,
    }
}

fn needed_at_relay(message: &ToRelay) -> Permission {
    match message {
        ToRelay::Hello { caller: Caller::Sender { .. }, .. }
        | ToRelay::Burst(_)
        | ToRelay::Fetched { .. }
        | ToRelay::Withdraw
        | ToRelay::Offer(_)
        | ToRelay::Repaired { .. }
        | ToRelay::CountTowards { .. } => ACT_AS_SENDER,
        ToRelay::Hello { caller: Caller::Worker { .. }, .. }
        | ToRelay::Consumed { .. }
        | ToRelay::DiskIsBusy
        | ToRelay::AwaitsItsTurn
        | ToRelay::Probe { .. }
        | ToRelay::Repair(_)
        | ToRelay::CheckLabels { .. }
        | ToRelay::Hurry { .. }
        | ToRelay::Holds { .. }
        | ToRelay::Fetch { .. } => ACT_AS_WORKER,
        ToRelay::Ping => USE_RELAY,
    }
}
