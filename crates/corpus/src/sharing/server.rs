//! Answers the other senders, with a thread for each link.

use std::{
    io,
    net::{TcpListener, TcpStream},
    path::Path,
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::{Duration, SystemTime},
};

use reshuffle_samples::Demand;
use rustc_hash::FxHashMap;
use rustix::net::{Shutdown, shutdown};

use super::{
    Guard,
    activity::Activity,
    link::{Hello, Link, Request},
    manifests::Offers,
    parts::PartMaker,
    shelf::Shelf,
};
use crate::{Location, Manifest};

/// Each of 255 senders may have 32.
const MOST_LINKS: usize = 8192;
const PAUSE_AFTER_AN_ERROR: Duration = Duration::from_millis(5);

/// Frees its port when it is dropped.
pub struct ShareServer {
    holder: Arc<Holder>,
    listener: Arc<TcpListener>,
    accepting: Option<JoinHandle<()>>,
}

/// All that one sender does for the others.
pub struct Holder {
    pub parts: PartMaker,
    pub offers: Offers,
    /// By their manifests' digests.
    shelves: Mutex<FxHashMap<[u8; 32], Arc<Shelf>>>,
    /// The staging of this sender's whole share.
    pub staging: Arc<Activity>,
    pub started_at: SystemTime,
}

impl ShareServer {
    /// The server reads no other corpus than this one, and keeps its copies under `staging_root`.
    pub fn start(
        listener: TcpListener,
        guard: Arc<dyn Guard>,
        corpus: &Location,
        staging_root: &Path,
    ) -> Self {
        let parts = PartMaker::new(corpus, staging_root, guard.clone());
        let holder = Arc::new(Holder {
            parts,
            offers: Offers::default(),
            shelves: Mutex::default(),
            staging: Arc::default(),
            started_at: SystemTime::now(),
        });
        let listener = Arc::new(listener);
        let accepting = reshuffle_threads::spawn({
            let (holder, listener) = (holder.clone(), listener.clone());
            move || accept(&listener, &holder, &guard)
        });
        Self { holder, listener, accepting: Some(accepting) }
    }

    /// Frees the port, and also breaks off the answers that are under way.
    pub fn withdraw(self) {
        self.holder.parts.close();
    }

    /// From now on it reads no file for anybody, and only passes manifests on.
    pub fn offer_only_manifests(&self) {
        self.holder.parts.close();
        self.holder.parts.forget_all();
    }

    /// From now on, other machines can [fetch](super::Sharing::fetch) it from this one.
    pub fn offer(&self, manifest: &Manifest) {
        self.holder.offers.add(manifest);
    }

    pub(super) fn holder(&self) -> Arc<Holder> {
        self.holder.clone()
    }
}

impl Drop for ShareServer {
    fn drop(&mut self) {
        if shutdown(&*self.listener, Shutdown::Both).is_ok() {
            _ = self.accepting.take().map(JoinHandle::join);
        }
    }
}

fn accept(listener: &TcpListener, holder: &Arc<Holder>, guard: &Arc<dyn Guard>) {
    let links = Arc::new(());
    loop {
        match listener.accept() {
            Ok((socket, _)) if Arc::strong_count(&links) <= MOST_LINKS => {
                let (holder, guard, counted) = (holder.clone(), guard.clone(), links.clone());
                _ = thread::Builder::new().name("share".into()).spawn(move || {
                    // The caller finds the link closed, and says why if that lasts.
                    _ = holder.serve(socket, &*guard);
                    drop(counted);
                });
            }
            Ok(_) => {}
            // The listener has been shut down.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => return,
            Err(_) => {
                guard.make_room();
                thread::sleep(PAUSE_AFTER_AN_ERROR);
            }
        }
    }
}

impl Holder {
    pub fn offer(&self, digest: [u8; 32], make: impl FnOnce(Arc<Activity>) -> Arc<Shelf>) -> Arc<Shelf> {
        let shelf = make(self.staging.clone());
        self.shelves.lock().unwrap().insert(digest, shelf.clone());
        shelf
    }

    fn serve(&self, socket: TcpStream, guard: &dyn Guard) -> io::Result<()> {
        let (mut link, hello) = Link::accept(socket, guard)?;
        let shelf = hello.digest.and_then(|digest| self.shelves.lock().unwrap().get(&digest).cloned());
        // A greeting needs no disk, and would make the others take this sender for sound again.
        let is_stuck = shelf.as_ref().map_or_else(|| self.parts.activity.is_stuck(), |shelf| shelf.hangs());
        let is_taken =
            hello == Hello::new(hello.digest) && shelf.is_some() == hello.digest.is_some() && !is_stuck;
        link.answer_hello(is_taken)?;
        loop {
            match (link.receive()?, &shelf) {
                (Request::Index { method, room_for_mirrors, tasks }, None) if is_taken => {
                    self.parts.answer(&mut link, &method, room_for_mirrors, &tasks)?
                }
                (Request::Keep { method, file, bytes }, None) if is_taken => {
                    self.parts.keep(&mut link, &method, &file, &bytes)?
                }
                (Request::Offer(wanted), None) if is_taken => self.offers.answer(&mut link, wanted, false)?,
                (Request::Manifest(wanted), None) if is_taken => {
                    self.offers.answer(&mut link, wanted, true)?
                }
                (Request::Read(pieces), Some(shelf)) if is_taken => {
                    shelf.answer(&mut link, &pieces, Demand::Most)?
                }
                (Request::ReadFew(pieces), Some(shelf)) if is_taken => {
                    shelf.answer(&mut link, &pieces, Demand::Few)?
                }
                (Request::Check(sample), Some(shelf)) if is_taken => {
                    shelf.check(sample);
                    link.send(&())?
                }
                _ => return Err(io::ErrorKind::InvalidData.into()),
            }
        }
    }
}
