//! Asks a master one question over a blocking socket, as `status` and `members` do.

use std::{
    cmp::Reverse,
    io::{self, ErrorKind, Read, Write},
    net::TcpStream,
    sync::mpsc,
    thread,
    time::Duration,
};

use reshuffle_wire::{
    access::Role,
    control::{CONFIRM_WITHIN, FromMaster, Order, ToMaster},
    message::{self, DecodeError},
    status::Status,
};

use crate::{
    resolver::resolve_within,
    security::{Duplex, Security, SecurityError},
};

/// Long enough for the system to give up on two name servers and ask a third.
const LOOKUP_TIMEOUT: Duration = Duration::from_secs(15);
/// Once a master that does not lead has answered, how long the others are given.
const AWAIT_A_LEADER: Duration = Duration::from_secs(1);
/// Of several changes of members that are asked for at once, one is made in each try.
const MOST_TRIES: usize = 1024;

#[derive(Debug)]
pub enum OperatorError {
    /// No leading master answered, for this reason.
    Unreachable(String),
    Refused(String),
    /// A change of membership may last or not, for this reason. It can be asked for again.
    Unconfirmed(String),
}

/// Asks whichever of the masters leads.
pub fn ask(
    masters: &[String],
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
) -> Result<Status, OperatorError> {
    ask_among(masters, &|_| true, request, security, timeout)
}

/// As [`ask`], but passes over any master whose status shows that it is not the one meant.
pub fn ask_among(
    masters: &[String],
    is_ours: &dyn Fn(&Status) -> bool,
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
) -> Result<Status, OperatorError> {
    for _ in 0..MOST_TRIES {
        let (leader, status) = find_leader(masters, is_ours, security, timeout)?;
        if let ToMaster::AskStatus = request {
            return Ok(status);
        }
        if let Some(status) = put_change(leader, &status, masters, request, security, timeout)? {
            return Ok(status);
        }
    }
    Err(OperatorError::Unconfirmed("other changes of the members have kept coming first".into()))
}

/// Gives nothing if another change has come first, since the master sent that status.
fn put_change(
    mut leader: MasterLink,
    status: &Status,
    masters: &[String],
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
) -> Result<Option<Status>, OperatorError> {
    // A standby would take the change, and the job never hear of it. But one that turns workers away may ask for
    // an operator's word, which changes nothing.
    let is_only_a_word = *request == ToMaster::Init
        || matches!(request, ToMaster::ChangeMembers { add, remove, force: true } if add.is_empty() && remove.is_empty());
    if masters.len() > 1 && !is_only_a_word && !status.leads && status.live_workers() == 0 {
        return Err(OperatorError::Unreachable(format!("{} does, but no worker follows it", leader.address)));
    }
    // The change goes over the link that brought the status. So it cannot reach another master that has taken the port
    // since, and this one can tell whether it was overtaken on its way.
    ask_one(&mut leader, request, security, timeout + CONFIRM_WITHIN).map_err(|error| match error {
        OperatorError::Unreachable(cause) => OperatorError::Unconfirmed(cause),
        error => error,
    })
}

/// All are asked at once, so that a paused master delays nobody. If none leads, the one that has the workers will
/// do, since only there can a quorum form. Failing that, it is the one that knows most, and then the first listed.
fn find_leader(
    masters: &[String],
    is_ours: &dyn Fn(&Status) -> bool,
    security: &Security,
    timeout: Duration,
) -> Result<(MasterLink, Status), OperatorError> {
    let (answer, answers) = mpsc::channel();
    for mut master in masters.iter().map(|address| MasterLink { address: address.clone(), stream: None }) {
        let (answer, security) = (answer.clone(), security.clone());
        reshuffle_threads::spawn(move || {
            if let Some(status) = ask_one(&mut master, &ToMaster::AskStatus, &security, timeout).transpose() {
                _ = answer.send(status.map(|status| (master, status)));
            }
        });
    }
    drop(answer);
    let rank = |(master, status): &(MasterLink, Status)| {
        let place = masters.iter().position(|address| *address == master.address);
        let knowledge = (status.run.is_some(), status.term, status.spec.is_some());
        (status.live_workers(), knowledge, Reverse(place))
    };
    let mut failure = OperatorError::Unreachable("none has run".into());
    let mut best: Option<(MasterLink, Status)> = None;
    while let Some(outcome) =
        if best.is_some() { answers.recv_timeout(AWAIT_A_LEADER).ok() } else { answers.recv().ok() }
    {
        let outcome = outcome.and_then(|(master, status)| match is_ours(&status) {
            true => Ok((master, status)),
            false => Err(OperatorError::Unreachable(format!(
                "{}: another master has that port now",
                master.address
            ))),
        });
        match (outcome, &failure) {
            (Ok(found), _) if found.1.leads => return Ok(found),
            (Ok(found), _) => best = best.into_iter().chain([found]).max_by_key(rank),
            (Err(error), OperatorError::Unreachable(_)) => failure = error,
            (Err(_), _) => {}
        }
    }
    best.ok_or(failure)
}

/// Gives nothing if the request was overtaken.
fn ask_one(
    link: &mut MasterLink,
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
) -> Result<Option<Status>, OperatorError> {
    let answer = link.exchange(request, security, timeout);
    let master = &link.address;
    let cause = match answer.map(|body| message::decode(&body)) {
        Ok(Ok(FromMaster { order: Order::Status(status), .. })) => return Ok(Some(*status)),
        Ok(Ok(FromMaster { order: Order::Overtaken, .. })) => return Ok(None),
        Ok(Ok(FromMaster { order: Order::Refused(line), .. })) => return Err(OperatorError::Refused(line)),
        Ok(Ok(FromMaster { order: Order::Unconfirmed(line), .. })) => {
            return Err(OperatorError::Unconfirmed(line));
        }
        Ok(Err(DecodeError::OtherVersion(other))) => {
            return Err(OperatorError::Refused(format!("cannot ask {master}: {other}")));
        }
        Ok(_) => "it is not a master".into(),
        Err(error) if SecurityError::within(&error).is_some() => {
            return Err(OperatorError::Refused(error.to_string()));
        }
        Err(error) => match error.kind() {
            ErrorKind::WouldBlock | ErrorKind::TimedOut => "it is silent".into(),
            ErrorKind::UnexpectedEof | ErrorKind::ConnectionReset => "it hung up, as a standby does".into(),
            _ => error.to_string(),
        },
    };
    Err(OperatorError::Unreachable(format!("{master}: {cause}")))
}

/// Puts a request to every master at once, and returns each one's answer. The error is `WouldBlock` if something took
/// the call, and then said nothing in time.
pub fn ask_all(
    masters: &[String],
    request: &ToMaster,
    security: &Security,
    timeout: Duration,
) -> Vec<io::Result<Order>> {
    let ask = |master: &String| {
        let mut link = MasterLink { address: master.clone(), stream: None };
        let body = link.exchange(request, security, timeout)?;
        message::decode::<FromMaster>(&body)
            .map(|answer| answer.order)
            .map_err(|error| io::Error::new(ErrorKind::InvalidData, error))
    };
    if let [master] = masters {
        return vec![ask(master)];
    }
    thread::scope(|scope| {
        let askers: Vec<_> =
            masters.iter().map(|master| reshuffle_threads::spawn_in(scope, move || ask(master))).collect();
        askers
            .into_iter()
            .map(|asker| asker.join().unwrap_or_else(|_| Err(ErrorKind::Other.into())))
            .collect()
    })
}

/// Connects when it is first used, and never again.
struct MasterLink {
    address: String,
    /// With the socket under it.
    stream: Option<(Box<dyn Duplex>, TcpStream)>,
}

impl MasterLink {
    /// Sends the request, and returns the body of the answer.
    fn exchange(
        &mut self,
        request: &ToMaster,
        security: &Security,
        timeout: Duration,
    ) -> io::Result<Vec<u8>> {
        let (stream, socket) = match &mut self.stream {
            Some(stream) => stream,
            None => self.stream.insert(connect(&self.address, security, timeout)?),
        };
        socket.set_read_timeout(Some(timeout))?;
        stream.write_all(&message::encode(request))?;
        stream.flush()?;
        let mut prefix = [0; message::LENGTH_BYTES];
        stream.read_exact(&mut prefix)?;
        let mut body = vec![0; message::body_length(prefix).map_err(io::Error::other)?];
        stream.read_exact(&mut body)?;
        Ok(body)
    }
}

fn connect(master: &str, security: &Security, timeout: Duration) -> io::Result<(Box<dyn Duplex>, TcpStream)> {
    let address = resolve_within(master, LOOKUP_TIMEOUT)?;
    security.permit(address)?;
    let socket = TcpStream::connect_timeout(&address, timeout)?;
    socket.set_read_timeout(Some(timeout))?;
    socket.set_nodelay(true)?;
    Ok((security.dialled_blocking(socket.try_clone()?, master, Role::Master)?, socket))
}

#[test]
fn masters_are_asked_in_a_shortage_of_threads() {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    const IS_COPY: &str = "RESHUFFLE_TEST_IS_A_COPY";
    if std::env::var_os(IS_COPY).is_none() {
        let mut copy = std::process::Command::new(std::env::current_exe().unwrap());
        copy.args(["--exact", thread::current().name().unwrap()]).env(IS_COPY, "1");
        let output = copy.env("RUST_MIN_STACK", (512 << 20).to_string()).output().unwrap();
        return assert!(output.status.success(), "{output:?}");
    }
    let (usual, (begin, shortage)) = (getrlimit(Resource::As), std::sync::mpsc::channel());
    thread::spawn(move || {
        shortage.recv().map(|()| thread::sleep(Duration::from_millis(200))).unwrap();
        setrlimit(Resource::As, usual).unwrap();
    });
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    let mapped_kb = status.split_whitespace().skip_while(|it| *it != "VmSize:").nth(1).unwrap();
    // That leaves room for all but a stack.
    let limit = (mapped_kb.parse::<u64>().unwrap() << 10) + (200 << 20);
    setrlimit(Resource::As, Rlimit { current: Some(limit), ..usual }).unwrap();
    assert!(thread::Builder::new().spawn(|| ()).is_err());
    begin.send(()).unwrap();
    let masters = ["127.0.0.1:0".to_owned(), "127.0.0.1:0".to_owned()];
    let answers = ask_all(&masters, &ToMaster::AskStatus, &Security::Loopback, Duration::from_secs(1));
    assert!(answers.len() == 2 && answers.iter().all(Result::is_err));
}
