//! Telling the senders that divide the corpus's files which of them the master hears.
//!
//! Each then begins to count the silence of the others at once, and not as a read needs them. It still judges for itself.

use std::{collections::BTreeMap, mem, time::Duration};

use reshuffle_node::{Outbox, Time};
use reshuffle_wire::control::Order;

use super::Director;

/// By their numbers: when the holders were last heard.
pub type Holders = BTreeMap<u32, Time>;

impl Director {
    pub(super) fn announce_holders(&mut self, now: Time, out: &mut Outbox) {
        let present =
            self.nodes.values().filter_map(|node| Some((node.kind.report()?.holder?, node.heard_at)));
        let last = mem::replace(&mut self.holders, present.collect());
        let has_changed = !last.keys().eq(self.holders.keys());
        let gone = last.into_iter().filter(|(number, _)| !self.holders.contains_key(number));
        let silence = gone.map(|(_, heard_at)| now.saturating_sub(heard_at)).min().unwrap_or_default();
        let mut orders = Vec::new();
        for (&link, node) in &mut self.nodes {
            if node.told.welcome && node.kind.report().is_some_and(|report| report.holder.is_some()) {
                let was_told = mem::replace(&mut node.told.holders, true);
                if has_changed || !was_told {
                    let silent_for = if was_told { silence } else { Duration::ZERO };
                    orders.push((
                        link,
                        Order::Holders { heard: self.holders.keys().copied().collect(), silent_for },
                    ));
                }
            }
        }
        self.send_orders(orders, out);
    }
}
