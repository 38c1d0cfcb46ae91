use reshuffle_wire::relay::{Receivers, frames_head};

use super::*;
use crate::Action;

fn relay() -> Relay {
    let identity = Identity { name: "r0".into(), incarnation: 1 };
    Relay::new(RelayConfig { identity, masters: vec!["m0".into()], address: "r0".into() })
}

#[test]
fn withdrawn_bursts_free_the_window_and_only_they_do_not_cross() {
    let (mut relay, now, message) = (relay(), Time::ZERO, Bytes::from(frames_head(0)));
    let (ours, other, bytes) = (LinkId(1), LinkId(2), message.len() as u64);
    let burst = |purpose| ToRelay::Burst(Envelope { to: Receivers::Everybody, purpose, payload_bytes: 0 });
    for link in [ours, other] {
        relay.senders.insert(link, Feeder::new(2, now));
        for purpose in [Purpose::Stream, Purpose::Fetch, Purpose::Stream] {
            relay.hear_sender(now, link, burst(purpose), message.clone()).unwrap();
        }
    }
    relay.hear_sender(now, ours, ToRelay::Withdraw, Bytes::new()).unwrap();
    relay.hear_sender(now, ours, burst(Purpose::Stream), message).unwrap();
    let confirmed = |relay: &Relay| [ours, other].map(|link| relay.senders[&link].forwarded_bytes / bytes);
    assert_eq!(confirmed(&relay), [2, 0]);
    relay.forward(now, &mut Outbox::default());
    assert_eq!(confirmed(&relay), [4, 3]);
    assert_eq!((relay.wire.tally().link_bytes, relay.wire.tally().fetch_bytes), (5 * bytes, 2 * bytes));
}

#[test]
fn a_full_window_refuses_more_of_the_stream_but_not_repairs() {
    let mut relay = relay();
    let (link, now) = (LinkId(1), Time::ZERO);
    // A sender's last burst may reach past the window's end.
    let received_bytes = wire::MAX_WINDOW_BYTES + 1;
    relay.senders.insert(link, Feeder { received_bytes, ..Feeder::new(2, now) });
    let mut send = |purpose| {
        let burst = ToRelay::Burst(Envelope { to: Receivers::Everybody, purpose, payload_bytes: 0 });
        relay.hear_sender(now, link, burst, frames_head(0).into())
    };
    assert!(send(Purpose::Repair).is_ok());
    assert!(send(Purpose::Stream).is_err());
}

/// A relay with no cap, as one of so many, and 240 workers that have yet to read anything. Returns how many
/// of 64 bursts of 256 KiB for all of them it takes in one instant, and whether it then tells the master.
fn bursts_taken(relays: u32) -> (u64, bool) {
    let (mut relay, now, sender, out) = (relay(), Time::ZERO, LinkId(0), &mut Outbox::default());
    let charge = Charge { bits_per_second: None, serial: 1, epoch: None, workers: 240, relays };
    relay.obey(Order::Charge(charge), out);
    (1..=240).for_each(|worker| relay.audience.attach(now, LinkId(worker), format!("w{worker}")));
    relay.senders.insert(sender, Feeder::new(2, now));
    let mut message = frames_head((256 << 10) - frames_head(0).len());
    message.resize(256 << 10, 0);
    for message in vec![Bytes::from(message); 64] {
        let envelope = Envelope { to: Receivers::Everybody, purpose: Purpose::Stream, payload_bytes: 0 };
        relay.hear_sender(now, sender, ToRelay::Burst(envelope), message).unwrap();
    }
    relay.poll(now, out);
    let swamped = message::encode(&ToMaster::Swamped);
    let complains = out.actions.iter().any(|it| matches!(it, Action::Send { head, .. } if *head == swamped));
    (relay.senders[&sender].forwarded_bytes >> 18, complains)
}

#[test]
fn several_relays_together_queue_about_as_much_as_one() {
    assert_eq!([1, 2, 4].map(bursts_taken), [(18, true), (9, true), (5, true)]);
}
