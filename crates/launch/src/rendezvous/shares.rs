//! Which share of the corpus each sender holds. Files are dealt by the number of shares, so that number stays, and a
//! machine keeps the share that it had, whatever its rank is now, since its staging folder has the copies.

use std::{cmp::Reverse, net::SocketAddr};

use reshuffle_wire::control::LaunchId;

use super::{
    assignment,
    protocol::{Arrival, NodeKind, Roles, Share},
};

/// A share that a machine has held. Of two claims, the greater is the later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Claim {
    launch: LaunchId,
    /// The machine had the share in that launch, and did not just remember it.
    was_held: bool,
    pub share: Share,
}

impl Claim {
    /// What an earlier head has given this very `run`, or else what its folder says.
    pub fn of(machine: &Arrival) -> Option<Self> {
        let given = machine.share.map(|share| Self { launch: LaunchId(u64::MAX), was_held: true, share });
        let noted = || {
            let last = machine.resumed()?;
            Some(Self { launch: last.id, was_held: !last.came_late, share: last.share? })
        };
        given.or_else(noted).filter(|it| it.share.number < it.share.of && it.share.of <= u8::MAX.into())
    }
}

/// For each of so many shares, the place of its last holder, if that is among these `places` of the `machines`.
pub fn last_holders(machines: &[&Arrival], places: &[usize], count: usize) -> Vec<Option<usize>> {
    let mut claims = Vec::from_iter(places.iter().filter_map(|&at| Some((Claim::of(machines[at])?, at))));
    claims.sort_by_key(|&(claim, _)| Reverse(claim));
    let mut held = vec![None; count];
    for (claim, at) in claims.into_iter().filter(|(it, _)| it.share.of == count) {
        held[claim.share.number].get_or_insert(at);
    }
    held
}

#[derive(Default)]
pub struct Shares {
    /// Where each share's sender answers the others. A share that has none has port 0. Empty if there is only one.
    pub addresses: Vec<SocketAddr>,
    /// The places of the holders among the machines.
    held: Vec<Option<usize>>,
}

impl Shares {
    /// Empty unless there are several, and each holder has a port.
    pub fn new(machines: &[&Arrival], held: Vec<Option<usize>>) -> Self {
        let hosts = assignment::addresses(machines);
        let address_of = |holder: &Option<usize>| match *holder {
            Some(at) => Some(SocketAddr::new(hosts[at], machines[at].share_port?)),
            None => Some(SocketAddr::new(hosts[0], 0)),
        };
        let addresses = held.iter().map(address_of).collect::<Option<Vec<_>>>().filter(|it| it.len() > 1);
        addresses.map(|addresses| Self { addresses, held }).unwrap_or_default()
    }

    /// One for each of the senders that the user has asked for.
    pub fn of_named_senders(machines: &[&Arrival], roles: &[Roles]) -> Self {
        let mut senders = Vec::from_iter((0..roles.len()).filter(|&at| roles[at].has(NodeKind::Sender)));
        senders.sort_by_key(|&at| roles[at].number_of(NodeKind::Sender));
        let mut held = last_holders(machines, &senders, senders.len());
        senders.retain(|&at| !held.contains(&Some(at)));
        held.iter_mut().filter(|it| it.is_none()).zip(senders).for_each(|(share, at)| *share = Some(at));
        Self::new(machines, held)
    }

    /// Those that have no holder. Their files are spread over the others.
    pub fn vacant(&self) -> Vec<Share> {
        let of = self.held.len();
        (0..of).filter(|&number| self.held[number].is_none()).map(|number| Share { number, of }).collect()
    }

    /// That of the machine at this place.
    pub fn of(&self, at: usize) -> Option<Share> {
        Some(Share { number: self.held.iter().position(|&it| it == Some(at))?, of: self.held.len() })
    }
}
