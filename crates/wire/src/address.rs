//! How a burst names its receivers. No table has to be agreed on: a relay knows a worker by a hash of its
//! name and by a few short ends of that, and a sender picks the shortest that no other member answers to.
//! Whoever else answers to it hears the frames too, and ignores them.

use std::collections::BTreeMap;

use reshuffle_plan::{Membership, WorkerIx};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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
}

impl Receivers {
    /// How many are named.
    pub fn listed(&self) -> usize {
        if let Self::These(addresses) = self { addresses.len() } else { 0 }
    }

    pub fn link_bytes(&self) -> usize {
        let Self::These(addresses) = self else { return 0 };
        addresses.iter().map(|address| (address | 1).ilog2() as usize / 7 + 1).sum()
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
        Receivers::These(workers.iter().map(|&worker| self.0[worker as usize]).collect())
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
            let to = Receivers::These([address][..].into());
            assert_eq!(to.link_bytes(), taken(&to) - taken(&Receivers::These(SmallVec::new())));
        }
    }
}
