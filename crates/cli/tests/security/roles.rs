//! What the holder of one role's credentials cannot do. Each act is tried with every other role.

use std::net::TcpListener;

use reshuffle_wire::{
    access::Role,
    control::{self, Order, ToMaster},
    frame::Incarnation,
    local, message,
    peer::{ExchangeId, FromPeer, MAX_CALLERS, ToPeer},
    relay::{Caller, FromRelay, ToRelay},
};

use crate::support::{Job, Link, burst, fetch_a_sample, holds, insider};

fn all_but(allowed: &[Role]) -> impl Iterator<Item = Role> {
    Role::ALL.into_iter().filter(|role| !allowed.contains(role))
}

/// The next thing that the link says must be a refusal of this act, and the last.
#[track_caller]
fn assert_refused(link: &mut Link, role: Role, act: &str) {
    let mut orders = link.orders();
    assert_eq!(orders.next(), Some(Order::Refused(format!("the {role}'s credentials may not {act}"))));
    assert_eq!(orders.next(), None);
}

fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

#[test]
fn a_node_joins_only_in_its_own_role() {
    let job = Job::start();
    for (claimed, introduction) in job.introductions() {
        for role in all_but(&[claimed]) {
            let link = &mut job.join(insider(role), introduction.clone());
            assert_refused(link, role, &format!("act as a {claimed}"));
        }
    }
    assert!(!format!("{:?}", job.status()).contains("guest"));
    for (role, introduction) in job.introductions() {
        assert!(job.join(insider(role), introduction).orders().any(|it| matches!(it, Order::Welcome { .. })));
    }
}

#[test]
fn workers_senders_and_relays_cannot_read_the_status() {
    let job = Job::start();
    for role in [Role::Worker, Role::Sender, Role::Relay] {
        let mut link = job.dial(insider(role), &job.master);
        assert_refused(link.say(&ToMaster::AskStatus), role, "read the status");
    }
    for role in [Role::Monitor, Role::Operator, Role::Master] {
        let answer = job.dial(insider(role), &job.master).say(&ToMaster::AskStatus).orders().next();
        assert!(matches!(answer, Some(Order::Status(_))));
    }
}

#[test]
fn a_long_message_of_a_role_that_has_none_is_refused_without_being_decoded() {
    let job = Job::start();
    let long = ToMaster::ChangeMembers { add: vec!["w".repeat(2 << 20)], remove: Vec::new(), force: false };
    for role in all_but(&[Role::Worker, Role::Operator, Role::Master]) {
        assert_refused(job.dial(insider(role), &job.master).say(&long), role, "send so long a message");
    }
}

#[test]
fn a_relay_or_a_sender_takes_no_worker_whose_name_is_none() {
    for transport in ["relay", "peers"] {
        let job = Job::over(transport);
        let (address, id) = (job.address_listed_to(Role::Worker), job.numbering());
        let hello = |name: String| ToRelay::hello_worker(id.clone(), name, None);
        job.attach(Role::Worker, &address, &hello("w".repeat(128)));
        let mut link = job.dial(insider(Role::Worker), &address);
        assert_eq!(link.say(&hello("w".repeat(129))).bodies().next(), None);
    }
}

#[test]
fn only_an_operator_changes_the_membership() {
    let job = Job::start();
    let change =
        ToMaster::ChangeMembers { add: vec!["guest".into()], remove: vec!["w1".into()], force: false };
    for role in all_but(&[Role::Operator]) {
        assert_refused(job.dial(insider(role), &job.master).say(&change), role, "change the membership");
    }
    // Having been let in for one thing allows no other.
    let mut monitor = job.dial(insider(Role::Monitor), &job.master);
    assert!(matches!(monitor.say(&ToMaster::AskStatus).orders().next(), Some(Order::Status(_))));
    assert_refused(monitor.say(&change), Role::Monitor, "change the membership");
    for (role, introduction) in job.introductions() {
        let mut node = job.join(insider(role), introduction);
        assert!(node.orders().any(|order| matches!(order, Order::Welcome { .. })));
        assert!(node.say(&change).orders().any(|order| matches!(order, Order::Refused(_))));
    }
    assert_eq!(job.status().members.names().join(","), "w0,w1");

    job.dial(insider(Role::Operator), &job.master).say(&change).orders().next();
    assert_eq!(job.status().members.names().join(","), "guest,w0");
}

#[test]
fn only_a_worker_is_sent_samples() {
    let job = Job::start();
    let (relay, id) = (job.relay(), job.numbering());
    let hello = ToRelay::hello_worker(id, "guest".into(), None);
    job.read_a_sample(&relay, &hello);
    for role in all_but(&[Role::Worker]) {
        let mut link = job.dial(insider(role), &relay);
        assert_refused(link.say(&hello), role, "act as a worker");
        assert_refused(job.dial(insider(role), &relay).say(&fetch_a_sample()), role, "act as a worker");
    }
}

#[test]
fn only_a_worker_is_given_the_key_to_the_datagrams() {
    let job = Job::over("multicast");
    let sender = job.address_listed_to(Role::Worker);
    let hello = ToRelay::hello_worker(job.numbering(), "guest".into(), None);
    let answer = job.dial(insider(Role::Worker), &sender).say(&hello).bodies().next().unwrap();
    assert!(matches!(message::decode(&answer), Ok(FromRelay::Key { .. })));
    for role in all_but(&[Role::Worker]) {
        assert_refused(job.dial(insider(role), &sender).say(&hello), role, "act as a worker");
    }
    // Nor can a worker have a sender pass its frames on.
    let mut worker = job.attach(Role::Worker, &sender, &hello);
    assert_eq!(worker.send(&burst(b"forged")).bodies().next(), None);
}

#[test]
fn only_a_worker_may_call_a_worker_and_never_as_its_trainer() {
    let job = Job::over("peers");
    let (_, as_worker) = job.introductions().into_iter().find(|(role, _)| *role == Role::Worker).unwrap();
    let mut guest = job.join(insider(Role::Worker), as_worker);
    let peers =
        guest.orders().find_map(|order| if let Order::Peers(peers) = order { Some(peers) } else { None });
    let (_, worker) = &peers.unwrap()[0];
    let hello = ToPeer::Hello { run: job.numbering().first_id(), exchange: Some(ExchangeId(0)) };
    for role in all_but(&[Role::Worker]) {
        assert_refused(job.dial(insider(role), worker).say(&hello), role, "act as a worker");
    }
    assert_eq!(job.dial(insider(Role::Worker), worker).say(&local::Request::Identify).bodies().next(), None);

    // Workers get this far: all but so many are told to come back later.
    let mut callers = Vec::from_iter((0..=MAX_CALLERS).map(|_| job.dial(insider(Role::Worker), worker)));
    for caller in &mut callers {
        caller.say(&hello);
    }
    let answers = callers.iter_mut().filter_map(|caller| caller.bodies().next());
    let answers = Vec::from_iter(answers.map(|body| message::decode(&body)));
    assert_eq!(answers, [Ok(FromPeer::Busy)]);
}

/// Frames carry the hashes of their samples, so this is what keeps a worker from making up its own.
#[test]
fn a_relay_passes_on_only_a_senders_frames() {
    let job = Job::start();
    let (relay, id) = (job.relay(), job.numbering());
    let as_worker = |name: &str| ToRelay::hello_worker(id.clone(), name.into(), None);
    let as_sender = ToRelay::hello_sender(id.clone(), Incarnation(1));
    let mut victim = job.attach(Role::Worker, &relay, &as_worker("victim"));

    let hello_and_burst = [&message::encode(&as_sender)[..], &burst(b"forged")].concat();
    for role in all_but(&[Role::Sender]) {
        assert_refused(job.dial(insider(role), &relay).send(&hello_and_burst), role, "act as a sender");
    }
    for attack in [hello_and_burst, burst(b"forged")] {
        let mut worker = job.attach(Role::Worker, &relay, &as_worker("guest"));
        assert!(worker.send(&attack).bodies().any(|body| holds(&body, b"may not act as a sender")));
    }

    let mut sender = job.attach(Role::Sender, &relay, &as_sender);
    sender.send(&burst(b"genuine"));
    let first = victim.bodies().find(|body| holds(body, b"forged") || holds(body, b"genuine"));
    assert!(holds(&first.unwrap(), b"genuine"));
}

#[test]
fn nodes_speak_only_to_a_master_at_the_masters_address_and_outlast_any_impostor() {
    let job = Job::start();
    for command in ["worker --job a --name w9 --dir w9", "sender --corpus corpus", "relay"] {
        let (listener, address) = listen();
        let mut node = job.spawn(&format!("{command} --master {address} --credentials ours"));
        for role in all_but(&[Role::Master]) {
            assert_eq!(job.answer(role, &listener).bodies().next(), None, "{command} spoke to a {role}");
        }
        let hello = job.answer(Role::Master, &listener).bodies().next().unwrap();
        assert!(matches!(message::decode(&hello), Ok(ToMaster::Hello { .. })));
        assert!(node.is_running());
    }
}

#[test]
fn an_operator_believes_only_a_master() {
    let job = Job::start();
    let (listener, address) = listen();
    let status = message::encode(&control::FromMaster {
        term: control::Term(1),
        order: Order::Status(job.status().into()),
    });
    for role in Role::ALL {
        let command = job.spawn(&format!("status {address} --credentials ours"));
        let mut link = job.answer(role, &listener);
        link.bodies().next();
        link.send(&status);
        assert_eq!(command.succeeds(), role == Role::Master, "{role}");
    }
}

/// A relay's port may be taken over while the master still lists it.
#[test]
fn workers_and_senders_speak_only_to_a_relay_at_a_relays_address() {
    let job = Job::start();
    let (listener, address) = listen();
    let mut listing = job.join(insider(Role::Relay), control::RoleInfo::Relay { address });
    // The master drops a relay that falls silent, so this one speaks before every call.
    let mut next_hello = |role| {
        listing.say(&ToMaster::RelayLoad(Default::default()));
        job.answer(role, &listener).bodies().next()
    };
    for role in all_but(&[Role::Relay]) {
        // Two workers and a sender keep calling.
        for _ in 0..6 {
            assert_eq!(next_hello(role), None, "a node spoke to a {role}");
        }
    }
    let (mut worker_has_called, mut sender_has_called) = (false, false);
    while !(worker_has_called && sender_has_called) {
        match next_hello(Role::Relay).map(|hello| message::decode(&hello).unwrap()) {
            Some(ToRelay::Hello { caller: Caller::Worker { .. }, .. }) => worker_has_called = true,
            Some(ToRelay::Hello { caller: Caller::Sender { .. }, .. }) => sender_has_called = true,
            _ => {}
        }
    }
}
