//! Whether multicast reaches this worker and, if not, the likely cause. This is only for the operator: what does
//! not arrive is asked for over the connection either way.

use std::collections::VecDeque;

const REMEMBERED_BLOCKS: usize = 64;
/// Fewer that failed are taken for ordinary loss.
const LEAST_FAILED_BLOCKS: usize = 8;

/// What came by multicast.
#[derive(Clone, Copy, Debug)]
pub enum Heard {
    /// Some of an announced block, whose frames have so many bytes.
    Block(usize),
    NothingOfBlock(usize),
    ShortDatagram,
    /// A sender's has changed, so earlier blocks say nothing of the next.
    NewMtu,
}

#[derive(Default)]
pub struct Reach {
    join: Join,
    /// For each recent block, the bytes of a frame, and whether any frame came.
    recent: VecDeque<(usize, bool)>,
    blocks_since_short_datagram: Option<usize>,
    /// The MTU of the last sender whose block failed.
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
        *self = Self { join: Join::Done { mtu }, ..Self::default() };
    }

    pub fn cannot_join(&mut self, cause: String) {
        self.join = Join::Failed(cause);
    }

    pub fn record(&mut self, heard: Heard, senders_mtu: u16) {
        let Join::Done { .. } = self.join else { return };
        let block = match heard {
            Heard::Block(frame_bytes) => (frame_bytes, true),
            Heard::NothingOfBlock(frame_bytes) => {
                self.senders_mtu = senders_mtu;
                (frame_bytes, false)
            }
            Heard::ShortDatagram => return self.blocks_since_short_datagram = Some(0),
            Heard::NewMtu => return self.recent.clear(),
        };
        if self.recent.len() == REMEMBERED_BLOCKS {
            self.recent.pop_front();
        }
        self.recent.push_back(block);
        self.blocks_since_short_datagram = self
            .blocks_since_short_datagram
            .map(|blocks| blocks + 1)
            .filter(|&blocks| blocks < REMEMBERED_BLOCKS);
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
        let frame_bytes = |has_come| self.recent.iter().filter(move |it| it.1 == has_come).map(|it| it.0);
        if frame_bytes(false).count() < LEAST_FAILED_BLOCKS.max(self.recent.len() / 4) {
            return None;
        }
        let (longest_heard, senders_mtu) = (frame_bytes(true).max(), self.senders_mtu);
        Some(if mtu < senders_mtu {
            format!(
                "its MTU is {mtu}, and a sender's {senders_mtu}; raise it, or give the master --mtu {mtu}"
            )
        } else if self.blocks_since_short_datagram.is_some() && longest_heard < frame_bytes(false).min() {
            format!(
                "only short datagrams arrive, so a switch's MTU is below {senders_mtu}; raise it, or lower --mtu"
            )
        } else if longest_heard.is_none() {
            "no multicast arrives; check its firewall and --interface, the IGMP querier, and --ttl".into()
        } else {
            "many blocks never arrive, so a switch's table of groups may be full; lower --max-groups. \
             If this comes and goes, its port or its socket overflows; lower --rate, or raise net.core.rmem_max"
                .into()
        })
    }
}
