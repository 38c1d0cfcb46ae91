//! How a burst names its receivers. No table has to be agreed on: a relay knows a worker by a hash of its
//! name and by a few short ends of that, and a sender picks the shortest that no other member answers to.
//! Whoever else answers to it hears the frames too, and ignores them.

use std::collections::BTreeMap;

use reshuffle_plan::{Broadcast, Mask, Membership, WorkerIx};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{frame::Sharding, half::is_worth_halving};

/// Travels as a varint, of seven bits a byte.
pub type Address = u32;

/// Above this, naming every member costs more than letting a non-member overhear.
const LISTED_RECEIVERS: usize = 8;

pub fn address_of(worker: &str) -> Address {
    twox_hash::XxHash3_64::oneshot(worker.as_bytes()) as Address
}

/// All that the worker with this address answers to, each once, the shortest first.
pub fn aliases(address: Address) -> SmallVec<[Address; 4]> {
    let mut aliases = SmallVec::from([address % (1 << 7), address % (1 << 14), address % (1 << 21), address]);
    aliases.dedup();
    aliases
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Receivers {
    These(SmallVec<[Address; 8]>),
    Everybody,
    /// As `These`, and for each [half](crate::half) of the block those who take only that, with a bit for each place in the list.
    InHalves(SmallVec<[Address; 8]>, [Mask; 2]),
}

impl Receivers {
    /// Absent if they are everybody.
    pub fn addresses(&self) -> Option<&[Address]> {
        match self {
            Self::These(addresses) | Self::InHalves(addresses, _) => Some(addresses),
            Self::Everybody => None,
        }
    }

    /// How many are named.
    pub fn listed(&self) -> usize {
        self.addresses().map_or(0, <[_]>::len)
    }

    /// The half that is enough for the receiver at this place in the list.
    pub fn half_for(&self, place: usize) -> Option<usize> {
        let Self::InHalves(_, takers) = self else { return None };
        takers.iter().position(|takers| takers.checked_shr(place as u32).is_some_and(|it| it & 1 == 1))
    }

    /// Has all take the whole of a block that is not worth halving.
    pub fn for_block(self, sharding: Sharding, payload_bytes: usize) -> Self {
        match self {
            Self::InHalves(addresses, _) if !is_worth_halving(sharding, payload_bytes) => {
                Self::These(addresses)
            }
            other => other,
        }
    }

    pub fn link_bytes(&self) -> usize {
        let takers = if let Self::InHalves(_, takers) = self { &takers[..] } else { &[] };
        self.addresses()
            .unwrap_or_default()
            .iter()
            .chain(takers)
            .map(|number| (number | 1).ilog2() as usize / 7 + 1)
            .sum()
    }
}

/// Each member's shortest alias that is its own.
pub struct AddressBook(Vec<Address>);

impl AddressBook {
    pub fn new(members: &Membership) -> Self {
        let addresses = members.names().iter().map(|name| address_of(name));
        let mut answering = BTreeMap::<Address, u32>::new();
        addresses.clone().flat_map(aliases).for_each(|alias| *answering.entry(alias).or_default() += 1);
        let shortest =
            |address| aliases(address).into_iter().find(|it| answering[it] == 1).unwrap_or(address);
        Self(addresses.map(shortest).collect())
    }

    /// The `workers` are distinct members.
    pub fn receivers(&self, workers: &[WorkerIx]) -> Receivers {
        if workers.len() == self.0.len() && workers.len() > LISTED_RECEIVERS {
            return Receivers::Everybody;
        }
        Receivers::These(self.addresses(workers))
    }

    pub fn receivers_of(&self, Broadcast { receivers, takers_of_half, .. }: &Broadcast) -> Receivers {
        match takers_of_half {
            [0, 0] => self.receivers(receivers),
            _ => Receivers::InHalves(self.addresses(receivers), *takers_of_half),
        }
    }

    fn addresses(&self, workers: &[WorkerIx]) -> SmallVec<[Address; 8]> {
        workers.iter().map(|&worker| self.0[worker as usize]).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_alias_is_short_and_reaches_its_member_alone() {
        for (workers, most_bytes) in [(16, 1.3), (240, 2.0), (1000, 2.1)] {
            let members = Membership::numbered(workers).unwrap();
            let book = AddressBook::new(&members);
            for (name, alias) in members.names().iter().zip(&book.0) {
                let answering = members.names().iter().filter(|it| aliases(address_of(it)).contains(alias));
                assert!(answering.eq([name]));
            }
            assert!(Receivers::These(book.0.into()).link_bytes() as f64 <= most_bytes * workers as f64);
        }
    }

    #[test]
    fn addresses_are_charged_what_they_take() {
        let taken = |to: &Receivers| postcard::to_stdvec(to).unwrap().len();
        for address in [0, 127, 128, (1 << 14) - 1, 1 << 14, 1 << 21, Address::MAX] {
            let addresses = SmallVec::from_slice(&[address]);
            for to in [Receivers::These(addresses.clone()), Receivers::InHalves(addresses, [1, address])] {
                assert_eq!(to.link_bytes(), taken(&to) - taken(&Receivers::These(SmallVec::new())));
            }
        }
    }
}
