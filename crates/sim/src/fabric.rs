//! The switches of a multicast job. Unlike a connection, they may lose, repeat and reorder what they carry, and a
//! worker that holds the key may forge it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use bytes::Bytes;
use reshuffle_node::{LinkId, MulticastSocket};

use crate::{network::Host, random::Random};

/// What is wrong with a job's switches. It lasts beyond the other faults.
#[derive(Clone, Debug, Default)]
pub struct FabricFaults {
    /// One datagram in so many begins a run of losses, for all its receivers at once.
    pub loses_runs: Option<usize>,
    pub repeats: Option<usize>,
    pub forges: Option<usize>,
    /// Beyond the delay of a connection.
    pub longest_extra_delay: Option<Duration>,
    pub socket_datagrams: Option<usize>,
    unreached: Option<(usize, Unreached)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Unreached {
    CannotJoin,
    Blocked,
    OddGroups,
    LongDatagrams,
}

impl FabricFaults {
    pub fn draw(workers: usize, random: &mut Random) -> Self {
        let mut sometimes = |options: &[usize]| random.one_in(3).then(|| random.pick(options));
        let (loses_runs, repeats, forges) = (sometimes(&[5, 30]), sometimes(&[2, 20]), sometimes(&[3, 30]));
        let socket_datagrams = sometimes(&[1, 8]);
        let ways =
            [Unreached::CannotJoin, Unreached::Blocked, Unreached::OddGroups, Unreached::LongDatagrams];
        Self {
            loses_runs,
            repeats,
            forges,
            socket_datagrams,
            longest_extra_delay: random.one_in(3).then(|| random.millis(2..2000)),
            unreached: random.one_in(3).then(|| (random.below(workers), random.pick(&ways))),
        }
    }

    pub fn of(&self, host: Host) -> Option<Unreached> {
        self.unreached.filter(|&(worker, _)| host == Host::Worker(worker)).map(|(_, way)| way)
    }
}

/// A process's multicast sockets.
pub struct Socket {
    pub link: LinkId,
    pub kind: MulticastSocket,
    pub secret: [u8; 20],
    pub inbox: VecDeque<Bytes>,
}

pub struct Fabric {
    /// How many more of each sender's datagrams are lost in this run.
    pub losing: BTreeMap<Host, u64>,
    pub random: Random,
}

impl Fabric {
    pub fn new(seed: u64) -> Self {
        Self { losing: BTreeMap::new(), random: Random::new(seed, "fabric") }
    }
}
