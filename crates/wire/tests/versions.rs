//! What a reader makes of messages from other releases.

use reshuffle_plan::Stream;
use reshuffle_wire::{
    control::{
        Directive, FromMaster, Goal, GoalId, GoalProgress, Order, RoleInfo, Term, ToMaster, WorkerReport,
    },
    frame::{BlockId, Frame, Incarnation, Sharding, frames},
    local::{Request, Response},
    message::{self, DecodeError, LENGTH_BYTES, Malformed, Message},
    relay::ToRelay,
    version::{self, HEADER_BYTES, OtherVersion, Protocol},
};
use rmpv::Value;

fn body_of(message: &impl Message) -> Vec<u8> {
    message::encode(message)[LENGTH_BYTES..].to_vec()
}

/// The body of the message, after `change` has seen the fields of each of our structs in it.
fn rewritten(message: &impl Message, change: &impl Fn(&mut Vec<(Value, Value)>)) -> Vec<u8> {
    fn visit(value: &mut Value, change: &impl Fn(&mut Vec<(Value, Value)>)) {
        match value {
            Value::Array(items) => items.iter_mut().for_each(|item| visit(item, change)),
            Value::Map(fields) => {
                fields.iter_mut().for_each(|(_, field)| visit(field, change));
                let first = fields[0].0.as_str().unwrap();
                let (is_variant, is_duration) = (first.starts_with(char::is_uppercase), first == "secs");
                if !is_variant && !is_duration {
                    change(fields);
                }
            }
            _ => {}
        }
    }
    let mut body = body_of(message);
    let mut value = rmpv::decode::read_value(&mut &body.split_off(HEADER_BYTES)[..]).unwrap();
    visit(&mut value, change);
    rmpv::encode::write_value(&mut body, &value).unwrap();
    with_checksum(body)
}

fn with_checksum(mut body: Vec<u8>) -> Vec<u8> {
    body.extend(message::checksum(&body));
    body
}

fn hello() -> ToMaster {
    let role = RoleInfo::Relay { address: "head:1".into() }.into();
    ToMaster::Hello { job: None, term_seen: Term(3), name: "r0".into(), incarnation: Incarnation(7), role }
}

fn report() -> WorkerReport {
    let progress = Some(GoalProgress { goal: GoalId(9), held_samples: 5, ..Default::default() });
    WorkerReport { asking: Some(4), progress, ..Default::default() }
}

fn directive() -> FromMaster {
    let goal = Some(Goal {
        id: GoalId(2),
        epoch: 3,
        stream: Stream::Fill,
        leg: Default::default(),
        pace: Default::default(),
        yields_room: false,
        first_step: None,
        by_files: None,
        early_start: None,
    });
    FromMaster {
        term: Term(1),
        order: Order::Direct(Directive { record: None, goal, checkpoint: None }.into()),
    }
}

#[test]
fn a_reader_skips_the_fields_that_a_later_release_adds_at_any_depth() {
    let add_fields = |fields: &mut Vec<(Value, Value)>| {
        let list = Value::Array(vec![1.5.into(), Value::Nil, Value::Binary(vec![1, 2])]);
        fields.insert(0, ("added_first".into(), Value::Map(vec![("list".into(), list)])));
        fields.push(("added_last".into(), "text".into()));
    };
    for message in [hello(), ToMaster::Worker(report())] {
        assert_eq!(message::decode(&rewritten(&message, &add_fields)), Ok(message));
    }
    assert_eq!(message::decode(&rewritten(&directive(), &add_fields)), Ok(directive()));
}

#[test]
fn a_reader_does_without_an_optional_field_that_an_earlier_release_lacks() {
    let without = |name: &str| {
        let message = ToMaster::Worker(report());
        message::decode(&rewritten(&message, &|fields| fields.retain(|(key, _)| key.as_str() != Some(name))))
    };
    assert_eq!(without("asking"), Ok(ToMaster::Worker(WorkerReport { asking: None, ..report() })));
    assert_eq!(without("release_serial"), Err(Malformed("message").into()));
}

#[test]
fn an_unknown_field_cannot_exhaust_the_stack() {
    // A map of one field, `x`, which holds a million lists or maps inside each other.
    for opening in [&b"\x91"[..], b"\x81\x00"] {
        let body = [&version::NODES.header()[..], b"\x81\xa1x", &opening.repeat(1_000_000), &[0]].concat();
        assert_eq!(message::decode::<FromMaster>(&with_checksum(body)), Err(Malformed("message").into()));
    }
}

#[test]
fn a_control_message_shows_any_flipped_bit() {
    fn check<M: Message>(message: M) {
        let body = body_of(&message);
        for bit in 0..body.len() * 8 {
            let mut damaged = body.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(message::decode::<M>(&damaged).is_err(), "bit {bit} goes unseen");
        }
    }
    check(directive());
    check(hello());
    check(ToMaster::Worker(report()));
}

#[test]
fn another_version_is_recognised_whatever_follows_it() {
    fn check<M: Message + PartialEq + std::fmt::Debug>(message: M, ours: Protocol) {
        let mut body = body_of(&message);
        assert_eq!(body[..HEADER_BYTES], [0, ours.version]);
        assert_eq!(message::decode(&body), Ok(message));
        body[1] += 1;
        let other = OtherVersion { ours, theirs: Some(ours.version + 1) };
        for body in [&body[..], &body[..HEADER_BYTES]] {
            assert_eq!(message::decode::<M>(body), Err(other.into()));
        }
    }
    check(hello(), version::NODES);
    check(directive(), version::NODES);
    check(ToRelay::hello_worker(Default::default(), "w0".into(), None), version::NODES);
    check(ToRelay::hello_sender(Default::default(), Incarnation(7)), version::NODES);
    check(Request::Identify, version::TRAINERS);
    check(Response::Waiting(Default::default()), version::TRAINERS);
}

#[test]
fn a_hello_to_a_relay_cannot_hide_its_version_behind_a_padded_tag() {
    let body = body_of(&ToRelay::hello_sender(Default::default(), Incarnation(7)));
    let padded = [&[0x80, 0, version::NODES.version + 1], &body[HEADER_BYTES..]].concat();
    assert_eq!(message::decode::<ToRelay>(&padded), Err(Malformed("hello").into()));
}

#[test]
fn a_frame_of_another_version_is_not_taken_for_a_damaged_one() {
    let mut bytes = Vec::new();
    Frame::write(&mut bytes, BlockId::default(), Sharding::of(3), 0, b"abc");
    bytes[0] += 1;
    let outcomes: Vec<_> = frames(&bytes).collect();
    assert!(matches!(outcomes[..], [Err(DecodeError::OtherVersion(other))] if other.ours == version::FRAMES));
}

#[test]
fn no_field_that_a_node_may_add_makes_a_hello_or_a_heartbeat_long() {
    let role = RoleInfo::Worker(Default::default()).into();
    let of_a_worker = ToMaster::Hello {
        job: None,
        term_seen: Term(3),
        name: "w0".into(),
        incarnation: Incarnation(7),
        role,
    };
    for message in
        [hello(), of_a_worker, ToMaster::Worker(Default::default()), ToMaster::Sender(Default::default())]
    {
        let is_read = |bytes| {
            let body = rewritten(&message, &|fields| fields.push(("new".into(), "x".repeat(bytes).into())));
            message::decode::<ToMaster>(&body).is_ok()
        };
        assert!(is_read(1000) && !is_read(100_000), "{message:?}");
    }
}
