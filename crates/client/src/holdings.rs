//! What this process was last handed by each worker. One that restarts may have lost its disk, or have an old one,
//! so only its trainers can tell it which slice they have.
//!
//! A trainer may be busy for long, and have dropped its own copy of the slice, while its loader processes read. So a
//! thread watches for restarts from the first slice on. A forked child has been handed nothing.

use std::{
    collections::HashMap,
    fs,
    os::unix::{fs::MetadataExt, net::UnixDatagram},
    path::{Path, PathBuf},
    process,
    sync::{Mutex, MutexGuard, PoisonError},
    thread,
    time::Duration,
};

use once_cell::race::OnceBox;
use reshuffle_plan::{Membership, Portion};
use reshuffle_wire::local::{Holding, Lease, LocalRank, NO_LEASE, Request, SliceHeader};

use crate::mark::set_mark;

const LOOK_EVERY: Duration = Duration::from_millis(100);

/// Connects to the worker at a socket within a time, which tells it the [news](news_for). Returns whether that worked.
type Greet = fn(&Path, Duration) -> bool;

/// Tells the processes of one worker apart, since each makes its socket anew.
pub(crate) type SocketStamp = Option<(u64, i64, i64)>;

pub(crate) fn socket_stamp(socket: &Path) -> SocketStamp {
    fs::metadata(socket).ok().map(|it| (it.ino(), it.ctime(), it.ctime_nsec()))
}

struct Note {
    /// One for each rank that this process has asked as.
    holdings: Vec<Holding>,
    told: SocketStamp,
    /// The marks of those ranks, for a worker that restarts while this process is paused.
    marks: Vec<(LocalRank, UnixDatagram)>,
}

impl Note {
    /// Tries again each time, since a rank's last process may still have had its mark.
    fn mark_ranks(&mut self, socket: &Path) {
        self.marks.retain(|(rank, _)| self.holdings.iter().any(|it| it.rank == *rank));
        for &Holding { rank, .. } in &self.holdings {
            if self.marks.iter().all(|it| it.0 != rank)
                && let Ok(mark) = set_mark(socket, rank)
            {
                self.marks.push((rank, mark));
            }
        }
    }
}

#[derive(Default)]
struct Notes {
    /// By the worker's socket. One process may read from thousands.
    notes: HashMap<PathBuf, Note>,
    is_watched: bool,
}

/// A fork may inherit a lock that is held, so each process adds a link of its own.
struct Link {
    process: u32,
    notes: Mutex<Notes>,
    next: OnceBox<Link>,
}

fn notes() -> MutexGuard<'static, Notes> {
    static FIRST: OnceBox<Link> = OnceBox::new();
    let (mut next, process) = (&FIRST, process::id());
    loop {
        let link =
            next.get_or_init(|| Box::new(Link { process, notes: Mutex::default(), next: OnceBox::new() }));
        if link.process == process {
            return link.notes.lock().unwrap_or_else(PoisonError::into_inner);
        }
        next = &link.next;
    }
}

/// The rank is about to ask for this. Returns its lease, if it is reading just that.
pub(crate) fn note_request(
    socket: &Path,
    rank: LocalRank,
    portion: &Portion,
    members: Option<&Membership>,
) -> Lease {
    let mut all = notes();
    let mut holdings = all.notes.get_mut(socket).into_iter().flat_map(|it| &mut it.holdings);
    let Some(Holding { release, has_left, lease, .. }) = holdings.find(|it| it.rank == rank) else {
        return NO_LEASE;
    };
    *has_left |= release.portion() != *portion || members.is_some_and(|it| *it != release.members);
    if *has_left { NO_LEASE } else { *lease }
}

/// The rank has been handed this, by that process of the worker or a later one.
pub(crate) fn note_slice(
    socket: &Path,
    rank: LocalRank,
    header: &SliceHeader,
    told: SocketStamp,
    greet: Greet,
) {
    let mut all = notes();
    let earlier = all.notes.remove(socket);
    let told = told.filter(|_| earlier.as_ref().is_none_or(|it| it.told == told));
    let (mut holdings, marks) = earlier.map(|it| (it.holdings, it.marks)).unwrap_or_default();
    holdings.retain(|it| it.rank != rank && it.lease == header.lease);
    holdings.push(Holding { rank, lease: header.lease, release: header.release(), has_left: false });
    let mut note = Note { holdings, told, marks };
    note.mark_ranks(socket);
    all.notes.insert(socket.into(), note);
    all.is_watched = all.is_watched
        || thread::Builder::new().name("reshuffle-hold".into()).spawn(move || watch(greet)).is_ok();
}

/// What to say first on a connection that has just been made: nothing, unless the worker has restarted.
pub(crate) fn news_for(socket: &Path) -> Vec<Request> {
    let now = socket_stamp(socket);
    let all = notes();
    let untold = all.notes.get(socket).into_iter().filter(|it| it.told != now);
    untold.flat_map(|it| it.holdings.iter().cloned().map(Request::Holding)).collect()
}

fn watch(greet: Greet) {
    loop {
        thread::sleep(LOOK_EVERY);
        let sockets = Vec::from_iter(notes().notes.iter().map(|(socket, note)| (socket.clone(), note.told)));
        for (socket, told) in sockets {
            let now = socket_stamp(&socket);
            if now.is_some()
                && now != told
                && greet(&socket, LOOK_EVERY)
                && let Some(note) = notes().notes.get_mut(&socket)
            {
                note.told = now;
            }
        }
    }
}
