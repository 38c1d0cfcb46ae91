//! The head and a thousand attendees as threads of this process, on real links over loopback.

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use reshuffle_agreement::FolderMark;
use reshuffle_program::host;
use reshuffle_shell::{Network, security::Security};
use reshuffle_wire::control::LaunchId;

use super::{
    LAST_CALL, PATIENCE,
    scale::{MACHINES, record_at_the_cap},
};
use crate::rendezvous::{
    Attendee, Head,
    parcel::HeldRecord,
    protocol::{Arrival, FromHead, LastLaunch, Stage, Vote},
    tests::{JOB, arrival, prepared},
};

#[test]
#[ignore = "measures time and memory: make model"]
fn a_thousand_machines_gather_under_a_new_head() {
    host::allow_many_files();
    let record = record_at_the_cap();
    let (held, parcel) = HeldRecord::of(&record, None);
    let arrival_of = |at: usize| {
        let members = record.payload.roster.members.clone();
        let last = LastLaunch::new(LaunchId(2000), JOB, format!("w{at}"), members);
        let last = LastLaunch { follows: (0..1024).map(LaunchId).collect(), may_go_on: true, ..last };
        let vote =
            Vote { folder: FolderMark(at as u64), rank: record.rank(), voters: vec![record.voters.clone()] };
        let blank = arrival(at as u64, &MACHINES.to_string());
        match at {
            0 => blank,
            _ => Arrival { last: Some(last), record: Some(held.clone()), vote: Some(vote), ..blank },
        }
    };
    let mut network = Network::new(Security::Loopback).unwrap();
    let address = network.listen("127.0.0.1:0").unwrap();
    let (mut head, began) = (Head::new(&arrival_of(0), LAST_CALL, "", PATIENCE), Instant::now());
    thread::spawn(move || network.run(&mut head));
    let attend = |arrival| {
        let mut attendee =
            Attendee::start(address, arrival, Some(parcel.clone()), Security::Loopback).unwrap();
        loop {
            match attendee.next() {
                Some(FromHead::Prepare(it)) if it.roles.is_empty() => attendee.report(Stage::Ready),
                Some(FromHead::Prepare(_)) => attendee.report(prepared(MACHINES as u64 - 1)),
                Some(FromHead::Start(_)) => return attendee,
                _ => assert!(began.elapsed() < Duration::from_secs(120)),
            }
        }
    };
    let _attendees = thread::scope(|scope| {
        let threads = Vec::from_iter((0..MACHINES).map(arrival_of).map(|it| scope.spawn(move || attend(it))));
        Vec::from_iter(threads.into_iter().map(|it| it.join().unwrap()))
    });
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let memory = status.lines().find(|it| it.starts_with("VmHWM")).unwrap();
    println!("all have started after {:?}; the head and all attendees have had {memory}", began.elapsed());
}
