//! When a stream goes in the order of the corpus's files. See journal/a-first-pass-in-file-order.md.
//!
//! Only the first epoch of workers that pass samples on can: a coded stream needs its samples in groups, and a round has
//! samples of every file, so each round would read them all.

use std::{collections::BTreeMap, mem, ops::Range};

use reshuffle_node::{LinkId, Outbox, Time};
use reshuffle_plan::{Portion, Stream};
use reshuffle_wire::{
    control::{LaunchId, Order},
    file_order::{FileOrderOffer, LineUpId, RANGE_BYTES},
};

use super::{
    Director,
    callers::{Node, NodeKind},
};

impl Director {
    /// The line-up by which this stream should go, if every sender offers the same. While there is no sender, the stream
    /// stays as it is.
    pub(super) fn file_order(&self, stream: Stream, starts_early: bool) -> Option<LineUpId> {
        if stream != Stream::Owners || self.log.link.peers.is_none() || self.has_rounds() {
            return None;
        }
        // A short epoch of a mix has a few samples of every file, and finding them would take a scan of the whole manifest.
        if self.spec().schedule().is_some() && self.spec().epoch_samples() < self.spec().sizes.samples() / 2 {
            return None;
        }
        let mut line_ups = self.offers().map(|offer| offer.map(|it| it.line_up));
        let Some(first) = line_ups.next() else { return self.goal()?.by_files };
        first.filter(|_| line_ups.all(|other| other == first) && !(starts_early && self.is_any_order_cheap()))
    }

    /// Whether reading order, which serves an early start best, would cost the store no more requests than file order.
    fn is_any_order_cheap(&self) -> bool {
        let sizes = &self.spec().sizes;
        self.senders_have_all_copies() || sizes.bytes() / sizes.samples().max(1) >= RANGE_BYTES / 2
    }

    fn senders_have_all_copies(&self) -> bool {
        self.offers().all(|offer| offer.is_some_and(|it| !it.lacks_copies))
    }

    /// Epoch 0, if the link should begin on it before any trainer has asked. Under `reshuffle run` they are still starting
    /// when the corpus has been indexed. They may ask for another epoch, so it must cost the store nothing.
    pub(super) fn unasked_first_epoch(&self) -> Option<Portion> {
        let may_begin =
            self.awaits_first_trainers() && self.offers().next().is_some() && self.senders_have_all_copies();
        let first = Portion::from(0);
        (may_begin && self.file_order(self.stream_to(&first), false).is_some()).then_some(first)
    }

    /// Whether a launch has begun a job, and every worker has been heard.
    fn awaits_first_trainers(&self) -> bool {
        self.state.roster.launch.id != LaunchId::default()
            && self.state.release.is_none()
            && self.members().all(|(_, slot)| slot.report.is_some())
    }

    /// Puts the senders' ports to use while trainers start. Their copies serve whichever epoch those then ask for.
    pub(super) fn have_senders_copy_ahead(&mut self, out: &mut Outbox) {
        let are_disks_empty = || self.members().all(|(_, slot)| !slot.is_heir);
        // Senders erase dropped samples only by a goal, and a job that reads a part of the corpus may never need the rest.
        let needs_all = || {
            let spec = self.spec();
            !spec.has_changed_corpus() && spec.schedule().is_none() && spec.epochs_a_pass() == 1
        };
        if self.state.coming().is_some()
            || !self.awaits_first_trainers()
            || !are_disks_empty()
            || !needs_all()
        {
            return;
        }
        let mut orders = Vec::new();
        for (&link, Node { kind, told, .. }) in &mut self.nodes {
            if matches!(kind, NodeKind::Sender(_))
                && told.welcome
                && !mem::replace(&mut told.copy_ahead, true)
            {
                orders.push((link, Order::CopyAhead));
            }
        }
        self.send_orders(orders, out);
    }

    /// What each sender that is ready to send has offered.
    fn offers(&self) -> impl Iterator<Item = Option<&FileOrderOffer>> {
        self.senders().filter(|(_, it)| it.reaches_a_relay).map(|(_, report)| report.file_order.as_deref())
    }

    /// Returns the chunks to send. Of the senders that are `able` to, the `ready` ones know every worker's needs.
    pub(super) fn hand_out_by_files(
        &mut self,
        now: Time,
        able: &[LinkId],
        ready: &[LinkId],
        segment_limit: u32,
    ) -> Vec<(LinkId, Range<u32>)> {
        let Some(delivery) = &mut self.delivery else { return Vec::new() };
        if delivery.goal.early_start.is_some() && delivery.segments.yields_to_first_reads(now) {
            return Vec::new();
        }
        let offer_of = |link: &LinkId| Some((*link, self.nodes[link].kind.report()?.file_order.as_deref()?));
        let mut offers = BTreeMap::from_iter(able.iter().filter_map(offer_of));
        offers.retain(|_, offer| Some(offer.line_up) == delivery.goal.by_files);
        let handed = delivery.segments.hand_out_by_files(now, &offers, ready, segment_limit);
        let slow = delivery.segments.find_slow_senders(now, ready);
        for name in Vec::from_iter(slow.iter().filter_map(|link| Some(self.nodes.get(link)?.name.clone()))) {
            self.note(now, format!("sender {name} is slow, so the others send the rest of its part"));
        }
        self.take_work_back(|link| slow.contains(link));
        handed.into_iter().filter(|(link, _)| !slow.contains(link)).collect()
    }
}
