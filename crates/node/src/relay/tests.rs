use reshuffle_wire::relay::{Receivers, frames_head};

use super::*;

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
