//! Whether multicast reaches this worker and, if not, the likely cause. This is only for the operator: what does
//! not arrive is asked for over the connection either way.

use std::collections::VecDeque;

use reshuffle_wire::frame::Sharding;

const REMEMBERED_BLOCKS: usize = 64;
/// Fewer that failed are taken for ordinary loss.
const LEAST_FAILED_BLOCKS: usize = 8;

/// How much of an announced block came as datagrams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Heard {
    Nothing,
    /// That is the one that may be short.
    OnlyTheLastFrame,
    Enough,
}

impl Heard {
    pub fn of(sharding: Sharding, missing: &[u16]) -> Self {
        let last = sharding.originals - 1;
        match missing.len() {
            count if count > last.into() => Self::Nothing,
            count if count == usize::from(last) && !missing.contains(&last) => Self::OnlyTheLastFrame,
            _ => Self::Enough,
        }
    }
}

#[derive(Default)]
pub struct Reach {
    join: Join,
    recent: VecDeque<Heard>,
    /// Of the last sender whose block failed.
    senders_mtu: u16,
}

#[derive(Default)]
enum Join {
    #[default]
    Pending,
    Done {
        mtu: u16,
    },
    Failed(String),
}

impl Reach {
    pub fn is_pending(&self) -> bool {
        matches!(self.join, Join::Pending)
    }

    pub fn joined(&mut self, mtu: u16) {
        self.join = Join::Done { mtu };
    }

    pub fn cannot_join(&mut self, cause: String) {
        self.join = Join::Failed(cause);
    }

    pub fn record(&mut self, heard: Heard, senders_mtu: u16) {
        let Join::Done { .. } = self.join else { return };
        if self.recent.len() == REMEMBERED_BLOCKS {
            self.recent.pop_front();
        }
        self.recent.push_back(heard);
        if heard != Heard::Enough {
            self.senders_mtu = senders_mtu;
        }
    }

    /// Why much of the stream has to come by unicast, with the remedy.
    pub fn problem(&self) -> Option<String> {
        let mtu = match &self.join {
            Join::Pending => return None,
            Join::Failed(cause) => {
                return Some(format!(
                    "it cannot join the groups ({cause}); check its --interface, and --multicast-port"
                ));
            }
            Join::Done { mtu } => *mtu,
        };
        let count = |kind| self.recent.iter().filter(|&&heard| heard == kind).count();
        let (nothing, only_last, senders_mtu) =
            (count(Heard::Nothing), count(Heard::OnlyTheLastFrame), self.senders_mtu);
        if nothing + only_last < LEAST_FAILED_BLOCKS.max(self.recent.len() / 4) {
            return None;
        }
        Some(if mtu < senders_mtu {
            format!(
                "its MTU is {mtu}, and a sender's {senders_mtu}; raise it, or give the master --mtu {mtu}"
            )
        } else if only_last > nothing && count(Heard::Enough) * 8 < self.recent.len() {
            format!(
                "only short datagrams arrive, so a switch's MTU is below {senders_mtu}; raise it, or lower --mtu"
            )
        } else if nothing == self.recent.len() {
            "no multicast arrives; check its firewall and --interface, the IGMP querier, and --ttl".into()
        } else {
            "many blocks never arrive, so a switch's table of groups may be full; lower --max-groups. \
             If this comes and goes, its port or its socket overflows; lower --rate, or raise net.core.rmem_max"
                .into()
        })
    }
}
