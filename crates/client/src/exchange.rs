//! One request and its answer, on a connection of their own, asked again if the worker goes away.

use std::{
    env, fs,
    io::{self, ErrorKind, IoSliceMut},
    mem::MaybeUninit,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::Path,
    thread,
    time::{Duration, Instant},
};

use reshuffle_folder::{Folder, refuse_taken_name};
use reshuffle_list::MappedList;
use reshuffle_wire::{
    local::{Progress, Refusal, Request, Response, TO_CLAIM_A_SLICE},
    message::{self, DecodeError, LENGTH_BYTES},
};
use rustix::{
    net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg, sockopt::socket_peercred},
    process::{getegid, geteuid, getgroups},
};
use socket2::{Domain, SockAddr, Socket, Type};

use crate::{error::ClientError, holdings, mark::none_is_marked, wait::OnWait};

/// The number of a user whose worker is trusted wherever it listens.
// Lets trainers use another user's worker in a place like /tmp; the gain was not measured. Unset, since a
// planted socket looks just the same. Set it if that worker is really yours, as `reshuffle run` does. See
// journal/bugs/security/planted-folders.md.
const WORKER_USER: &str = "RESHUFFLE_WORKER_USER";
/// The longest that any system call blocks, which is what keeps Ctrl-C and timeouts prompt.
const TICK: Duration = Duration::from_millis(50);
/// A tick that takes longer shows that the process was suspended, and with it perhaps all that it waits for.
const LONGEST_TICK: Duration = Duration::from_secs(2);

/// A shorter timeout is stretched up to this, until the worker has said what it waits for. It needs a moment
/// to learn that from the master.
const EXPLAIN_WITHIN: Duration = Duration::from_millis(1500);

/// A trainer whose mark this process cannot see has so long to claim its slice from a worker that has restarted.
const CLAIM_WITHIN: Duration = Duration::from_secs(3);

/// Why one connection brought no answer.
enum Failure {
    /// The worker went away, so the request is sent again.
    Lost(io::Error),
    Final(ClientError),
}

impl From<ClientError> for Failure {
    fn from(error: ClientError) -> Self {
        Self::Final(error)
    }
}

pub struct Exchange<'a> {
    socket: &'a Path,
    /// What the caller wants, for the timeout's message: "epoch 3".
    goal: String,
    /// How long the call has waited as of `looked_at`, without any time for which the process was suspended.
    waited: Duration,
    looked_at: Instant,
    timeout: Option<Duration>,
    progress: Progress,
    /// Whether `progress` names the real obstacle.
    knows_cause: bool,
    /// The descriptor that came with the last answer.
    attached: Option<OwnedFd>,
    on_wait: OnWait<'a>,
}

impl<'a> Exchange<'a> {
    pub fn new(socket: &'a Path, goal: String, timeout: Option<Duration>, on_wait: OnWait<'a>) -> Self {
        let waiting_for = format!("the worker at {} to answer", socket.display());
        let progress = Progress { waiting_for, ..Progress::default() };
        let (waited, looked_at) = (Duration::ZERO, Instant::now());
        Self {
            socket,
            goal,
            waited,
            looked_at,
            timeout,
            progress,
            knows_cause: false,
            attached: None,
            on_wait,
        }
    }

    /// Returns once something listens on the socket.
    pub fn reach(&mut self) -> Result<(), ClientError> {
        loop {
            let cause = match connect_to(self.socket) {
                Ok(_) => return Ok(()),
                Err(cause) => cause,
            };
            self.knows_cause = true;
            if self.is_overdue() || !is_transient(&cause) {
                return Err(ClientError::Unreachable { socket: self.socket.into(), cause });
            }
            self.report()?;
            thread::sleep(TICK);
        }
    }

    /// Sends the request and waits for its answer, across restarts of the worker.
    pub fn ask(&mut self, request: &Request) -> Result<Response, ClientError> {
        self.retry_while_lost(|exchange| {
            let stream = exchange.send(request)?;
            exchange.receive_answer(&stream, request)
        })
    }

    /// The list that came with the last answer, if one did. It has so many positions.
    pub fn take_list(&mut self, count: u32) -> Result<Option<MappedList>, ClientError> {
        let list = self.attached.take().map(|it| MappedList::new(it, count as usize)).transpose();
        list.map_err(|cause| ClientError::Unmappable { socket: self.socket.into(), cause })
    }

    /// Sends a request that has no answer, once. Returns whether it was sent.
    pub fn send_once(&mut self, request: &Request) -> bool {
        self.send(request).is_ok()
    }

    /// Does only what comes before any request, once. Returns whether it could.
    pub fn greet(&mut self) -> bool {
        self.open().is_ok()
    }

    pub fn protocol_error(&self) -> ClientError {
        ClientError::Protocol { socket: self.socket.into() }
    }

    fn retry_while_lost<T>(
        &mut self,
        attempt: impl Fn(&mut Self) -> Result<T, Failure>,
    ) -> Result<T, ClientError> {
        loop {
            match attempt(self) {
                Ok(answer) => return Ok(answer),
                Err(Failure::Final(error)) => return Err(error),
                Err(Failure::Lost(cause)) => {
                    let socket = self.socket.display();
                    self.progress.waiting_for = format!("the worker at {socket} to come back ({cause})");
                    self.knows_cause = true;
                    self.tick()?;
                    thread::sleep(TICK);
                }
            }
        }
    }

    fn send(&mut self, request: &Request) -> Result<Socket, Failure> {
        let stream = self.open()?;
        self.send_on(&stream, request).map(|()| stream)
    }

    /// Connects, and tells a worker that has restarted what this process was handed.
    fn open(&mut self) -> Result<Socket, Failure> {
        let stream = connect_to(self.socket).map_err(Failure::Lost)?;
        for holding in holdings::news_for(self.socket) {
            self.send_on(&stream, &holding)?;
        }
        Ok(stream)
    }

    fn send_on(&mut self, stream: &Socket, request: &Request) -> Result<(), Failure> {
        let mut rest = &message::encode(request)[..];
        while !rest.is_empty() {
            match stream.send(rest) {
                Ok(sent) => rest = &rest[sent..],
                Err(error) if is_timeout(&error) => self.tick()?,
                Err(error) => return Err(Failure::Lost(error)),
            }
        }
        Ok(())
    }

    fn receive_answer(&mut self, stream: &Socket, request: &Request) -> Result<Response, Failure> {
        self.attached = None;
        let asked_after = self.waited;
        loop {
            match self.receive(stream)? {
                // Only a process that was handed the slice can claim it, and then its loaders see its mark.
                Response::Waiting(progress)
                    if progress.waiting_for.ends_with(TO_CLAIM_A_SLICE)
                        && !matches!(request, Request::Epoch { .. } | Request::Validation(_))
                        && self.waited >= asked_after + CLAIM_WITHIN
                        && none_is_marked(self.socket) =>
                {
                    return Err(ClientError::Refused(Refusal::Expired).into());
                }
                Response::Waiting(progress) => {
                    self.knows_cause = !progress.waiting_for.is_empty();
                    self.progress = progress;
                    if !self.knows_cause {
                        self.progress.waiting_for = "samples or word from the master".into();
                    }
                    self.tick()?;
                }
                Response::Refused(refusal) => return Err(ClientError::Refused(refusal).into()),
                other => return Ok(other),
            }
        }
    }

    fn receive(&mut self, stream: &Socket) -> Result<Response, Failure> {
        let mut prefix = [0; LENGTH_BYTES];
        self.fill(stream, &mut prefix)?;
        let mut body = vec![0; message::body_length(prefix).map_err(|_| self.protocol_error())?];
        self.fill(stream, &mut body)?;
        message::decode(&body).map_err(|error| match error {
            DecodeError::OtherVersion(other) => {
                ClientError::OtherVersion { socket: self.socket.into(), other }.into()
            }
            DecodeError::Malformed(_) => self.protocol_error().into(),
        })
    }

    fn fill(&mut self, stream: &Socket, mut buffer: &mut [u8]) -> Result<(), Failure> {
        while !buffer.is_empty() {
            match self.read_some(stream, buffer) {
                Ok(0) => return Err(Failure::Lost(io::Error::other("it hung up"))),
                Ok(read) => buffer = &mut buffer[read..],
                Err(error) if is_timeout(&error) => self.tick()?,
                Err(error) => return Err(Failure::Lost(error)),
            }
        }
        Ok(())
    }

    /// As `read`, and keeps a descriptor that comes with the bytes.
    fn read_some(&mut self, stream: &Socket, buffer: &mut [u8]) -> io::Result<usize> {
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))];
        let mut control = RecvAncillaryBuffer::new(&mut space);
        let read = recvmsg(stream, &mut [IoSliceMut::new(buffer)], &mut control, RecvFlags::CMSG_CLOEXEC)?;
        if let Some(RecvAncillaryMessage::ScmRights(mut descriptors)) = control.drain().next() {
            self.attached = descriptors.next();
        }
        Ok(read.bytes)
    }

    /// Reports progress, and fails if the caller has given up or the time is over.
    fn tick(&mut self) -> Result<(), ClientError> {
        self.report()?;
        if self.is_overdue() {
            return Err(ClientError::TimedOut {
                goal: self.goal.clone(),
                after: self.waited,
                waiting_for: self.progress.waiting_for.clone(),
            });
        }
        Ok(())
    }

    fn report(&mut self) -> Result<(), ClientError> {
        (self.on_wait)(&self.progress).continue_value().ok_or(ClientError::Interrupted)
    }

    fn is_overdue(&mut self) -> bool {
        let now = Instant::now();
        self.waited += (now - self.looked_at).min(LONGEST_TICK);
        self.looked_at = now;
        let least = if self.knows_cause { Duration::ZERO } else { EXPLAIN_WITHIN };
        self.timeout.is_some_and(|timeout| self.waited >= timeout.max(least))
    }
}

fn connect_to(path: &Path) -> io::Result<Socket> {
    let stream = Socket::new(Domain::UNIX, Type::STREAM, None)?;
    stream.set_read_timeout(Some(TICK))?;
    // This also bounds `connect`, which blocks once a paused worker's backlog is full.
    stream.set_write_timeout(Some(TICK))?;
    match (SockAddr::unix(path), path.parent().zip(path.file_name())) {
        (Ok(address), _) => stream.connect(&address)?,
        (Err(_too_long), Some((folder, name))) => {
            let folder = Folder::open(folder)?;
            stream.connect(&SockAddr::unix(folder.entry(name))?)?;
        }
        (Err(error), None) => return Err(error),
    }
    check_listener(&stream, path)?;
    Ok(stream)
}

/// Refuses another user's listener if it lets us in otherwise than through a group of ours, which no worker does, or
/// if he may have taken its name before our worker could. Only the trainer's user can tell that from a real one. Once
/// the worker's user is named, no other passes, since he may have renamed a folder on the way.
fn check_listener(stream: &Socket, path: &Path) -> io::Result<()> {
    let (ours, theirs) = (geteuid(), socket_peercred(stream)?.uid);
    if ours == theirs || theirs.is_root() {
        return Ok(());
    }
    let refusal = |line: String| io::Error::new(ErrorKind::PermissionDenied, line);
    let way_on = format!("if that is your worker's user, set {WORKER_USER}={}", theirs.as_raw());
    match env::var(WORKER_USER).ok().filter(|named| !named.is_empty()) {
        Some(named) if named.parse() == Ok(theirs.as_raw()) => return Ok(()),
        Some(named) => {
            return Err(refusal(format!("another user listens there, and not user {named}; {way_on}")));
        }
        None => {}
    }
    let socket = fs::metadata(path)?;
    let is_in_group = getgroups()?.into_iter().chain([getegid()]).any(|group| group.as_raw() == socket.gid());
    if !(ours.is_root() || socket.uid() == theirs.as_raw() && is_in_group) {
        return Err(refusal("another user listens there, and not for a group of yours".into()));
    }
    refuse_taken_name(path).map_err(|cause| match cause.kind() {
        ErrorKind::PermissionDenied => {
            refusal(format!("another user listens there, where anybody could ({cause}); {way_on}"))
        }
        _ => cause,
    })
}

fn is_timeout(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::WouldBlock | ErrorKind::TimedOut | ErrorKind::Interrupted)
}

/// Whether a worker that is only starting, or busy, could explain this failure to connect.
fn is_transient(error: &io::Error) -> bool {
    is_timeout(error) || matches!(error.kind(), ErrorKind::NotFound | ErrorKind::ConnectionRefused)
}
