//! The stream as datagrams. This module joins the groups, and the others make blocks of what arrives.
//!
//! | module | knows |
//! |---|---|
//! | `stream` | one sender's blocks: which are whole, which are announced, and what to ask for |
//! | `unannounced` | how long a block is kept that its sender has yet to announce |
//! | `reordering` | how long to wait for a datagram that its announcement has overtaken |
//! | `forgery` | when so many blocks are spoilt that datagrams are better ignored |
//! | `reach` | why multicast does not arrive, for the operator |

mod forgery;
mod reach;
mod reordering;
mod stream;
mod unannounced;

use std::time::Duration;

use reshuffle_multicast::{
    datagram::{Key, Opener},
    framing::receiver_id,
    groups::Groups,
};
use reshuffle_node::{LinkId, MulticastSocket, Outbox, Time, fan_out::LossyPath, machine::ms};
use reshuffle_wire::{
    control::Loss,
    frame::Incarnation,
    message,
    multicast::{MulticastSettings, SocketReport},
};

pub use self::stream::DatagramStream;
use self::{forgery::ForgeryWatch, reach::Reach};

/// What kept a worker out may pass: an interface that is not up yet, or a port that is taken.
const JOIN_AGAIN_AFTER: Duration = ms(2000);

/// This worker's place in the groups.
pub struct GroupMember {
    pub settings: MulticastSettings,
    worker: String,
    socket: Socket,
    /// Drops datagrams for `--loss`.
    path: LossyPath,
    pub reach: Reach,
    pub forgery: ForgeryWatch,
}

enum Socket {
    Closed { join_at: Time },
    Joining(LinkId),
    Joined(LinkId),
}

impl GroupMember {
    pub fn new(settings: MulticastSettings, worker: &str) -> Self {
        let (socket, path) =
            (Socket::Closed { join_at: Time::ZERO }, LossyPath::new(receiver_id(worker).into()));
        let (reach, forgery) = Default::default();
        Self { settings, worker: worker.into(), socket, path, reach, forgery }
    }

    pub fn set_loss(&mut self, loss: &Loss) {
        self.path.configure(loss, &self.worker);
    }

    pub fn link(&self) -> Option<LinkId> {
        match self.socket {
            Socket::Joining(link) | Socket::Joined(link) => Some(link),
            Socket::Closed { .. } => None,
        }
    }

    /// Whether its first attempt has yet to end. The stream does not wait for later ones.
    pub fn is_joining(&self) -> bool {
        self.reach.is_pending()
    }

    pub fn join_if_due(&mut self, now: Time, out: &mut Outbox) {
        if !matches!(self.socket, Socket::Closed { join_at } if now >= join_at) {
            return;
        }
        match Groups::of(&self.settings) {
            Ok(all) => {
                let groups =
                    all.joined_by(&self.worker).into_iter().map(|group| all.address(group)).collect();
                let (port, receiver) = (self.settings.port, receiver_id(&self.worker));
                self.socket =
                    Socket::Joining(out.open_multicast(MulticastSocket::Receive { port, groups, receiver }));
            }
            Err(error) => self.fail(now, error.to_string()),
        }
    }

    /// Its interface has gone, and the memberships with it.
    pub fn closed(&mut self, now: Time) {
        self.socket = Socket::Closed { join_at: now };
    }

    pub fn has_joined(&self) -> bool {
        matches!(self.socket, Socket::Joined(_))
    }

    /// Takes the first message from its link, which says how the join went.
    pub fn receive_report(&mut self, now: Time, body: &[u8], out: &mut Outbox) {
        let Socket::Joining(link) = self.socket else { return };
        let cause = match message::decode(body) {
            Ok(SocketReport::Receiving { mtu }) => {
                self.socket = Socket::Joined(link);
                return self.reach.joined(mtu);
            }
            Ok(SocketReport::Failed(cause)) => cause,
            _ => "no socket".into(),
        };
        out.close(link);
        self.fail(now, cause);
    }

    fn fail(&mut self, now: Time, cause: String) {
        if self.reach.is_pending() {
            tracing::warn!("cannot join the multicast groups, and will keep trying: {cause}");
        }
        self.socket = Socket::Closed { join_at: now + JOIN_AGAIN_AFTER };
        self.reach.cannot_join(cause);
    }

    pub fn loses_next(&mut self) -> bool {
        self.path.loses_next()
    }

    pub fn stream_from(&self, sender: Incarnation, key: [u8; 20], mtu: u16) -> DatagramStream {
        DatagramStream::new(sender, mtu, Opener::new(&Key::from_bytes(key), receiver_id(&self.worker)))
    }
}
