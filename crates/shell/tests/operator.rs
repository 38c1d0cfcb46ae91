//! An operator's link to a master.

use std::{
    io::{Read, Write},
    net::TcpListener,
    thread,
    time::Duration,
};

use reshuffle_master::Saved;
use reshuffle_plan::{JobSpec, Membership, SchemeKind, SizeProfile};
use reshuffle_shell::{operator, security::Security};
use reshuffle_wire::{
    control::{FromMaster, Order, RunId, Term, ToMaster},
    message,
    record::{Decisions, JobHolder, JobRecord},
};

const TIMEOUT: Duration = Duration::from_secs(3);

/// Both requests go over one link.
#[test]
fn a_change_is_given_longer_than_the_status_before_it() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    thread::spawn(move || {
        let spec = JobSpec::of_sizes(SchemeKind::Ring, 2.0, SizeProfile::of(4, |_| 1));
        let record =
            JobRecord::origin(RunId(1), Decisions::first(None, spec, Membership::numbered(1).unwrap()));
        let saved = Saved { holder: JobHolder::new(record.number, record), ..Saved::default() };
        let answer = FromMaster { term: Term(1), order: Order::Status(saved.status().unwrap().into()) };
        let (mut link, _) = listener.accept().unwrap();
        for takes in [Duration::ZERO, TIMEOUT + Duration::from_secs(1)] {
            let mut prefix = [0; message::LENGTH_BYTES];
            link.read_exact(&mut prefix).unwrap();
            link.read_exact(&mut vec![0; message::body_length(prefix).unwrap()]).unwrap();
            thread::sleep(takes);
            link.write_all(&message::encode(&answer)).unwrap();
        }
    });
    let change = ToMaster::ChangeMembers { add: vec!["w1".into()], remove: Vec::new(), force: false };
    operator::ask(&[address], &change, &Security::Insecure, TIMEOUT).unwrap();
}
