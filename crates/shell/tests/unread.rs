//! Callers that say one thing and hang up, while the machine reads no link.

use std::{io::Write, os::unix::net::UnixStream, thread, time::Duration};

use bytes::Bytes;
use reshuffle_node::{Action, Exit, LinkId, Machine, Outbox, Time};
use reshuffle_shell::{Network, security::Security};

const CALLERS: usize = 20;
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
struct Busy {
    heard: Vec<u8>,
    closed: usize,
    gives_up_at: Option<Time>,
}

impl Machine for Busy {
    fn receive(&mut self, _: Time, _: LinkId, body: Bytes, _: &mut Outbox) {
        self.heard.extend(body);
    }

    fn closed(&mut self, _: Time, _: LinkId, _: &mut Outbox) {
        self.closed += 1;
    }

    fn reads_from(&self, _: LinkId) -> bool {
        false
    }

    fn poll(&mut self, now: Time, out: &mut Outbox) -> Time {
        let gives_up_at = *self.gives_up_at.get_or_insert(now + PATIENCE);
        let is_over = self.closed == CALLERS || now >= gives_up_at;
        out.actions.extend(is_over.then(|| Action::Exit(Exit::Fatal("done".into()))));
        gives_up_at
    }
}

#[test]
fn only_those_that_have_hung_up_are_read_and_so_hold_no_descriptor() {
    let path = std::env::temp_dir().join(format!("reshuffle-unread-{}.sock", std::process::id()));
    let (mut network, mut machine) = (Network::new(Security::Loopback).unwrap(), Busy::default());
    network.listen_locally(&path).unwrap();
    let say = |byte| {
        let mut link = UnixStream::connect(&path).unwrap();
        link.write_all(&[1, 0, 0, 0, byte]).map(|()| link).unwrap()
    };
    let _staying = say(0);
    thread::scope(|scope| {
        scope.spawn(|| (0..CALLERS).for_each(|_| drop(say(1))));
        network.run(&mut machine).unwrap();
    });
    std::fs::remove_file(&path).unwrap();
    assert_eq!((machine.heard, machine.closed), (vec![1; CALLERS], CALLERS));
}
