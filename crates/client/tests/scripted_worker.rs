//! The client against a worker that follows a script, which can misbehave as a real one rarely does.

use std::{
    fs,
    io::{IoSlice, Read},
    mem::MaybeUninit,
    ops::ControlFlow,
    os::unix::net::{UnixListener, UnixStream},
    path::PathBuf,
    sync::Arc,
    thread::{self, JoinHandle},
    time::Duration,
};

use reshuffle_client::{ClientError, Progress, Refusal, Slice, Worker, keep_waiting};
use reshuffle_list::{List, ListEntry};
use reshuffle_plan::{JobId, Membership};
use reshuffle_wire::{
    local::{Entry, Lease, NO_LEASE, Request, Response, SliceHeader},
    message,
};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tempfile::TempDir;

const LEASE: Lease = Lease(7);
const DATA: &[u8] = b"world..hello hello world";
const SAMPLE: &[u8] = b"hello world";

/// A response, and the list that goes with it.
#[derive(Clone)]
struct Answer(Response, Option<Arc<List>>);

impl Answer {
    fn with_list_of(response: Response, entry: Option<Entry>) -> Vec<Self> {
        let list = List::shared(1).unwrap();
        if let Some(Entry { key, hash, extents, .. }) = entry {
            let (is_readable, extents) = (extents.is_some(), extents.or(good().extents).unwrap());
            let entry = ListEntry { key: &key, hash: &hash, original_size: None, extents, is_readable };
            list.publish(0, list.append([entry]).unwrap()[0]);
            list.set_readable(0, is_readable);
        }
        vec![Self(response, Some(list.into()))]
    }

    fn send(&self, stream: &UnixStream) {
        let descriptors = Vec::from_iter(self.1.as_ref().and_then(|list| list.descriptor()));
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = SendAncillaryBuffer::new(&mut space);
        control.push(SendAncillaryMessage::ScmRights(&descriptors));
        sendmsg(stream, &[IoSlice::new(&message::encode(&self.0))], &mut control, SendFlags::empty())
            .unwrap();
    }
}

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

    fn listing(&self, entry: impl Into<Option<Entry>>) -> Vec<Answer> {
        let header = SliceHeader {
            epoch_offset: 0,
            schedule: None,
            lease: LEASE,
            job: JobId([1; 16]),
            serial: 1,
            epoch: 3,
            members: Membership::numbered(2).unwrap(),
            worker: "w0".into(),
            count: 1,
            corpus_samples: 2,
            changed_samples: 0,
            changes: Box::default(),
            rest: None,
            steps: None,
            dropped: Default::default(),
            data_file: self.path("data"),
            lease_file: self.path("lease"),
        };
        Answer::with_list_of(Response::Slice(header), entry.into())
    }

    /// Gives each request the next list of responses and hangs up, unless the last is `Waiting`.
    fn serve(&self, script: Vec<Vec<Answer>>) -> JoinHandle<Vec<Request>> {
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
                match message::decode(&body).unwrap() {
                    Request::Reads(_) => continue,
                    request => requests.push(request),
                }
                for response in responses {
                    response.send(&stream);
                }
                if let Some(Answer(Response::Waiting(_), _)) = responses.last() {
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
    Entry {
        key: b"a".into(),
        hash: blake3::hash(SAMPLE).into(),
        size: SAMPLE.len() as u64,
        original_size: None,
        extents: Some(extents.into()),
    }
}

fn good() -> Entry {
    at(&[(7, 6), (0, 5)])
}

fn waiting() -> Vec<Answer> {
    vec![Answer(Response::Waiting(Progress { waiting_for: "w1 to ask".into(), ..Progress::default() }), None)]
}

fn located(entry: Entry) -> Vec<Answer> {
    Answer::with_list_of(Response::Located(entry.clone()), Some(entry))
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
        machine.serve(vec![machine.listing(bad), located(at(&[(13, 11)]))]);
        assert_eq!(machine.slice().read(0).unwrap(), SAMPLE);
    }
}

#[test]
fn a_worker_that_vouches_for_wrong_bytes_is_not_believed() {
    let machine = Machine::new();
    let wrong = at(&[(0, 11)]);
    let mut script = vec![located(Entry { hash: blake3::hash(&DATA[..11]).into(), ..wrong.clone() }); 99];
    script[0] = machine.listing(wrong);
    machine.serve(script);
    assert!(matches!(machine.slice().read(0), Err(ClientError::Unreadable { .. })));
}

#[test]
fn the_worker_decides_when_the_lease_file_disagrees() {
    let machine = Machine::new();
    let expired = vec![Answer(Response::Refused(Refusal::Expired), None)];
    machine.serve(vec![machine.listing(good()), located(good()), expired]);
    let slice = machine.slice();
    fs::remove_file(machine.path("lease")).unwrap();
    machine.write_lease(NO_LEASE);
    assert_eq!(slice.read(0).unwrap(), SAMPLE);
    assert!(matches!(slice.read(0), Err(ClientError::Refused(Refusal::Expired))));
}

#[test]
fn a_request_is_repeated_when_the_worker_dies_before_its_answer() {
    let machine = Machine::new();
    let worker = machine.serve(vec![vec![], vec![], machine.listing(good())]);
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

fn read_ready(slice: &Slice, positions: &[usize], most_bytes: usize) -> Vec<Vec<u8>> {
    let ready = slice.ready(positions, most_bytes);
    let mut buffers = Vec::from_iter(ready.iter().map(|it| vec![std::mem::MaybeUninit::new(0); it.size()]));
    let read = slice.read_ready(&ready, buffers.iter_mut().map(Vec::as_mut_slice).collect()).len();
    // SAFETY: the buffers began as zeros.
    buffers[..read].iter().map(|it| unsafe { it.assume_init_ref() }.to_vec()).collect()
}

#[test]
fn a_batch_has_a_first_sample_of_any_size_and_none_that_is_damaged_or_cut_short() {
    let size = SAMPLE.len() as u64;
    for (entry, count) in [(good(), 1), (at(&[(0, size)]), 0), (at(&[(1 << 20, size)]), 0)] {
        let machine = Machine::new();
        let worker = machine.serve(vec![machine.listing(Some(entry))]);
        assert_eq!(read_ready(&machine.slice(), &[0, 0], 1), vec![SAMPLE; count]);
        worker.join().unwrap();
    }
}

#[test]
fn the_list_of_a_restarted_worker_serves_later_reads() {
    let listed = Answer::with_list_of(Response::Listed(good()), Some(good()));
    for (first, answer) in [(Some(at(&[(0, 11)])), located(good())), (None, listed)] {
        let machine = Machine::new();
        let worker = machine.serve(vec![machine.listing(first), answer]);
        let slice = machine.slice();
        assert!(read_ready(&slice, &[0], 100).is_empty());
        assert_eq!(slice.read(0).unwrap(), SAMPLE);
        worker.join().unwrap();
        assert_eq!(read_ready(&slice, &[0, 0, 0], 30), [SAMPLE; 2]);
        machine.write_lease(NO_LEASE);
        assert!(read_ready(&slice, &[0], 100).is_empty());
    }
}

#[test]
fn with_no_list_each_entry_is_asked_for_once() {
    let machine = Machine::new();
    let responses = [machine.listing(good()).remove(0).0, Response::Listed(good())];
    machine.serve(responses.map(|response| vec![Answer(response, None)]).into());
    let slice = machine.slice();
    assert_eq!([slice.read(0).unwrap(), slice.read(0).unwrap()], [SAMPLE; 2]);
}
