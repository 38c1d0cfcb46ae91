//! The client against a worker that follows a script, which can misbehave as a real one rarely does.

use std::{
    fs,
    io::{Read, Write},
    ops::ControlFlow,
    os::unix::net::UnixListener,
    path::PathBuf,
    thread::{self, JoinHandle},
    time::Duration,
};

use reshuffle_client::{ClientError, Progress, Refusal, Slice, Worker, keep_waiting};
use reshuffle_plan::{JobId, Membership};
use reshuffle_wire::{
    local::{Entry, Lease, NO_LEASE, Request, Response, SliceHeader},
    message,
};
use tempfile::TempDir;

const LEASE: Lease = Lease(7);
const DATA: &[u8] = b"world..hello hello world";
const SAMPLE: &[u8] = b"hello world";

struct Machine(TempDir);

impl Machine {
    fn new() -> Self {
        let machine = Self(TempDir::new().unwrap());
        fs::write(machine.path("data"), DATA).unwrap();
        machine.write_lease(LEASE);
        machine
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_lease(&self, lease: Lease) {
        fs::write(self.path("lease"), lease.0.to_le_bytes()).unwrap();
    }

    fn listing(&self, entry: Entry) -> Vec<Response> {
        let header = SliceHeader {
            epoch_offset: 0,
            lease: LEASE,
            job: JobId([1; 16]),
            serial: 1,
            epoch: 3,
            members: Membership::numbered(2).unwrap(),
            worker: "w0".into(),
            count: 1,
            corpus_samples: 2,
            rest: None,
            steps: None,
            data_file: self.path("data"),
            lease_file: self.path("lease"),
        };
        vec![Response::Slice(header), Response::Entries(vec![Some(entry)])]
    }

    /// Gives each request the next list of responses and hangs up, unless the last is `Waiting`.
    fn serve(&self, script: Vec<Vec<Response>>) -> JoinHandle<Vec<Request>> {
        let listener = UnixListener::bind(self.path("socket")).unwrap();
        thread::spawn(move || {
            let mut requests = Vec::new();
            while requests.len() < script.len() {
                let (mut stream, _) = listener.accept().unwrap();
                let mut prefix = [0; 4];
                if stream.read_exact(&mut prefix).is_err() {
                    continue;
                }
                let mut body = vec![0; message::body_length(prefix).unwrap()];
                stream.read_exact(&mut body).unwrap();
                let responses = &script[requests.len()];
                requests.push(message::decode(&body).unwrap());
                for response in responses {
                    stream.write_all(&message::encode(response)).unwrap();
                }
                if let Some(Response::Waiting(_)) = responses.last() {
                    assert_eq!(stream.read(&mut prefix).unwrap(), 0);
                }
            }
            requests
        })
    }

    fn worker(&self) -> Worker {
        Worker::at(self.path("socket"))
    }

    fn slice(&self) -> Slice {
        self.worker().epoch(3, None, None, &mut keep_waiting).unwrap()
    }
}

fn at(extents: &[(u64, u64)]) -> Entry {
    Entry { key: b"a".into(), hash: blake3::hash(SAMPLE).into(), extents: Some(extents.into()) }
}

fn good() -> Entry {
    at(&[(7, 6), (0, 5)])
}

fn waiting() -> Vec<Response> {
    vec![Response::Waiting(Progress { waiting_for: "w1 to ask".into(), ..Progress::default() })]
}

#[test]
fn a_sample_is_its_extents_joined_and_needs_no_worker() {
    let machine = Machine::new();
    let worker = machine.serve(vec![machine.listing(good())]);
    let slice = machine.slice();
    worker.join().unwrap();
    assert_eq!((slice.len(), slice.epoch(), slice.key(0, &mut keep_waiting).unwrap()), (1, 3, &b"a"[..]));
    assert_eq!(slice.read(0).unwrap(), SAMPLE);
    assert!(matches!(slice.read(1), Err(ClientError::OutOfRange { .. })));
}

#[test]
fn a_wrong_unreadable_or_absent_copy_is_located() {
    for bad in [at(&[(0, 11)]), at(&[(1000, 11)]), Entry { extents: None, ..good() }] {
        let machine = Machine::new();
        let located = vec![Response::Located(at(&[(13, 11)]))];
        machine.serve(vec![machine.listing(bad), located.clone(), located]);
        assert_eq!(machine.slice().read(0).unwrap(), SAMPLE);
    }
}

#[test]
fn a_worker_that_vouches_for_wrong_bytes_is_not_believed() {
    let machine = Machine::new();
    let wrong = at(&[(0, 11)]);
    let mut script =
        vec![vec![Response::Located(Entry { hash: blake3::hash(&DATA[..11]).into(), ..wrong.clone() })]; 99];
    script[0] = machine.listing(wrong);
    machine.serve(script);
    assert!(matches!(machine.slice().read(0), Err(ClientError::Unreadable { .. })));
}

#[test]
fn the_worker_decides_when_the_lease_file_disagrees() {
    let machine = Machine::new();
    let expired = vec![Response::Refused(Refusal::Expired)];
    machine.serve(vec![machine.listing(good()), vec![Response::Located(good())], expired]);
    let slice = machine.slice();
    fs::remove_file(machine.path("lease")).unwrap();
    machine.write_lease(NO_LEASE);
    assert_eq!(slice.read(0).unwrap(), SAMPLE);
    assert!(matches!(slice.read(0), Err(ClientError::Refused(Refusal::Expired))));
}

#[test]
fn a_request_is_repeated_when_the_worker_dies_before_or_during_its_answer() {
    let machine = Machine::new();
    let listing = machine.listing(good());
    let worker = machine.serve(vec![vec![], listing[..1].to_vec(), listing]);
    assert_eq!(machine.slice().len(), 1);
    assert!(worker.join().unwrap().iter().all(|request| matches!(request, Request::Epoch { epoch: 3, .. })));
}

#[test]
fn a_timeout_names_whom_it_waits_for() {
    let machine = Machine::new();
    machine.serve(vec![waiting()]);
    let error = machine.worker().epoch(3, None, Some(Duration::from_secs(1)), &mut keep_waiting).unwrap_err();
    assert!(error.to_string().ends_with("w1 to ask"), "{error}");
}

#[test]
fn a_wait_can_be_interrupted_while_the_worker_is_silent() {
    let machine = Machine::new();
    machine.serve(vec![waiting()]);
    let mut calls = 0;
    let outcome = machine.worker().epoch(3, None, None, &mut |_| {
        calls += 1;
        if calls < 3 { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    assert!(matches!(outcome, Err(ClientError::Interrupted)));
}

#[test]
fn a_discard_reaches_the_worker_and_survives_its_absence() {
    let machine = Machine::new();
    let worker = machine.serve(vec![machine.listing(good()), vec![]]);
    let slice = machine.slice();
    assert!(slice.discard([0, 1]).is_err());
    slice.discard([0]).unwrap();
    assert_eq!(worker.join().unwrap()[1], Request::Discard { lease: LEASE, positions: vec![0] });
    slice.discard([0]).unwrap();
}

#[test]
fn a_socket_may_be_late_and_lie_deeper_than_an_address_can_say() {
    let machine = Machine::new();
    let deep = machine.path(&"d".repeat(200));
    let socket = deep.join("socket");
    let absent = Worker::connect_within(&socket, Some(Duration::ZERO), &mut keep_waiting);
    assert!(matches!(absent, Err(ClientError::Unreachable { .. })));
    let connected = Worker::connect_within(&socket, None, &mut |_| {
        std::os::unix::fs::symlink(machine.0.path(), &deep).unwrap();
        machine.serve(vec![waiting()]);
        ControlFlow::Continue(())
    });
    connected.unwrap();
}

#[test]
fn a_listing_that_gets_on_outlasts_the_timeout() {
    let machine = Machine::new();
    let [Response::Slice(header), page] = &machine.listing(good())[..] else { unreachable!() };
    let (header, page) = (Response::Slice(SliceHeader { count: 20, ..header.clone() }), page.clone());
    let listener = UnixListener::bind(machine.path("socket")).unwrap();
    thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        stream.write_all(&message::encode(&header)).unwrap();
        while stream.read(&mut [0; 100]).is_ok_and(|bytes| bytes > 0) {
            thread::sleep(Duration::from_millis(100));
            stream.write_all(&message::encode(&page)).unwrap();
        }
    });
    assert_eq!(machine.worker().epoch(3, None, Some(Duration::ZERO), &mut keep_waiting).unwrap().len(), 20);
}
