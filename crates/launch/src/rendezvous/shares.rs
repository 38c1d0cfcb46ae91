//! Which share of the corpus each sender holds. A machine keeps the one that it had, whatever its rank is now, since its
//! staging folder has the copies.

use std::{collections::BTreeMap, net::SocketAddr};

use super::protocol::{Arrival, NodeKind, Roles, Settings};
use crate::last_launch::Share;

pub struct Shares {
    /// Where each share's sender answers the others. A share that has none has port 0.
    pub holders: Vec<SocketAddr>,
    /// By the senders' numbers.
    numbers: BTreeMap<usize, usize>,
}

impl Shares {
    /// `senders` go by their numbers, and `roles` has one entry for each of the `machines`.
    pub fn deal(
        settings: &Settings,
        machines: &[&Arrival],
        roles: &[Roles],
        senders: Vec<SocketAddr>,
    ) -> Self {
        let mut had = BTreeMap::new();
        for (machine, roles) in machines.iter().zip(roles) {
            let number = roles.number_of(NodeKind::Sender).filter(|&it| it < senders.len());
            let last = machine.last.as_ref().filter(|_| machine.answers_for_last);
            had.extend(number.map(|number| (number, last.and_then(|it| Some((it.id, it.share?))))));
        }
        // Files are dealt by the count of shares. Automatic senders keep that, so that only a missing machine's files move.
        let count = had.values().flatten().max_by_key(|(launch, _)| *launch).map(|(_, share)| share.of);
        let may_stay = |&count: &usize| {
            count == senders.len()
                || settings.automatic_senders > 0 && (had.len()..=usize::from(u8::MAX)).contains(&count)
        };
        let Some(count) = count.filter(may_stay) else {
            return Self {
                numbers: had.into_keys().map(|number| (number, number)).collect(),
                holders: senders,
            };
        };
        let mut held = vec![None; count];
        for (&number, had) in &had {
            if let Some(place) = had.filter(|it| it.1.of == count).and_then(|it| held.get_mut(it.1.number)) {
                place.get_or_insert(number);
            }
        }
        let mut others =
            Vec::from_iter(had.into_keys().filter(|&number| !held.contains(&Some(number)))).into_iter();
        held.iter_mut().filter(|it| it.is_none()).for_each(|it| *it = others.next());
        let nobody = SocketAddr::new(senders[0].ip(), 0);
        Self {
            holders: held.iter().map(|it| it.map_or(nobody, |number| senders[number])).collect(),
            numbers: held.iter().enumerate().filter_map(|(share, it)| Some(((*it)?, share))).collect(),
        }
    }

    /// That of the machine with these roles.
    pub fn of(&self, roles: &Roles) -> Option<Share> {
        let number = *self.numbers.get(&roles.number_of(NodeKind::Sender)?)?;
        Some(Share { number, of: self.holders.len() })
    }
}
