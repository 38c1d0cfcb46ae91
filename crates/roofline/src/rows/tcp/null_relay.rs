//! A relay that confirms each burst as it comes, and passes nothing on.

use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::{Result, ensure};
use bytes::Bytes;
use reshuffle_node::{Identity, LinkId, Machine, Outbox, Time, master_link::MasterLink};
use reshuffle_shell::Network;
use reshuffle_wire::{
    access::Role,
    control::{RoleInfo, ToMaster},
    frame::Incarnation,
    message,
    relay::{Caller, FromRelay, ToRelay},
};
use rustc_hash::FxHashMap;

use crate::bench::Bench;

/// As a real relay with no cap gives.
const WINDOW_BYTES: u64 = 16 << 20;

struct NullRelay<'a> {
    master: MasterLink,
    address: String,
    received_bytes: FxHashMap<LinkId, u64>,
    stop: &'a AtomicBool,
}

/// Runs on the far host until it is stopped.
pub fn run(bench: &Bench, number: u32, stop: &AtomicBool) -> Result<()> {
    bench.far.run(|| {
        let mut network = Network::new(bench.security(Role::Relay)?)?;
        let address = network.listen(&format!("{}:0", bench.far.address))?.to_string();
        let identity = Identity { name: format!("r{number}"), incarnation: Incarnation(1000 + number) };
        let master = MasterLink::new(identity, None, vec![bench.master_address()], Default::default());
        let exit =
            network.run(&mut NullRelay { master, address, received_bytes: Default::default(), stop })?;
        ensure!(stop.swap(true, Ordering::Relaxed), "a null relay failed: {exit}");
        Ok(())
    })
}

impl Machine for NullRelay<'_> {
    fn receive(&mut self, now: Time, link: LinkId, body: Bytes, out: &mut Outbox) {
        if self.master.is(link) {
            self.master.receive(now, link, &body, out);
            return;
        }
        match message::decode_head(&body) {
            Ok((ToRelay::Hello { caller: Caller::Sender { .. }, .. } | ToRelay::Burst(_), tail)) => {
                *self.received_bytes.entry(link).or_default() += tail.len() as u64;
            }
            Ok(_) => {}
            Err(error) => out.fail(error),
        }
        let forwarded = |&bytes| FromRelay::Forwarded { bytes, window_bytes: WINDOW_BYTES };
        out.send(link, &self.received_bytes.get(&link).map_or(FromRelay::Probed { number: 0 }, forwarded));
    }

    fn closed(&mut self, now: Time, link: LinkId, _: &mut Outbox) {
        if self.master.is(link) {
            self.master.closed(now, link);
        }
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        if self.stop.load(Ordering::Relaxed) {
            out.fail("stopped");
        }
        if self.master.heartbeat_is_due(now) {
            self.master.report(now, &ToMaster::Tallies(Default::default()), out);
        }
        self.master.poll(now, out, || RoleInfo::Relay { address: self.address.clone() })
    }
}
