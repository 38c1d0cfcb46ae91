//! Passes a manifest from machine to machine, so that only one has to make it.
//!
//! Sender *n* fetches from sender *n* / 2, which passes the bytes on as they arrive. So no port carries over two copies, and
//! all have theirs at about the same time. Whoever is not served that way asks all senders.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::{Arc, Condvar, Mutex, mpsc},
    thread,
    time::{Duration, Instant},
};

use super::{
    Sharing,
    link::{Hello, Link, Request, SILENT_AFTER},
};
use crate::{
    CorpusError, Edition, IndexProgress, IndexStage, Manifest,
    manifest::Download,
    progress::ProgressMeter,
    staging::{needed_work, needed_write},
};

const PIECE_BYTES: u64 = 1 << 20;
/// All senders hear at once which manifest they need, but not in the same instant.
const PARENT_BEGINS_WITHIN: Duration = Duration::from_secs(3);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(10);

/// The manifests that one process gives to whoever asks.
#[derive(Default)]
pub struct Offers(Mutex<Vec<Arc<Offer>>>);

struct Offer {
    edition: Edition,
    file: Arc<fs::File>,
    bytes: u64,
    /// Absent while it is being fetched.
    whole: Option<Manifest>,
    /// How much of the file is written. Absent once the rest will not come.
    written: (Mutex<Option<u64>>, Condvar),
}

/// The answer to [`Request::Offer`] and [`Request::Manifest`]: an edition and its bytes.
type Answer = Option<(Edition, u64)>;

impl Offer {
    fn note_written(&self, bytes: Option<u64>) {
        *self.written.0.lock().unwrap() = bytes;
        self.written.1.notify_all();
    }

    fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let is_awaited =
            |written: &mut Option<u64>| written.is_some_and(|it| it < offset + into.len() as u64);
        let written = *self.written.1.wait_while(self.written.0.lock().unwrap(), is_awaited).unwrap();
        written.ok_or(io::ErrorKind::UnexpectedEof)?;
        self.file.read_exact_at(into, offset)
    }
}

impl Offers {
    /// It takes the place of any other edition.
    pub fn add(&self, manifest: &Manifest) {
        let Some((file, bytes)) = manifest.own_file() else { return };
        let (edition, written) = (manifest.edition(), (Some(bytes).into(), Condvar::new()));
        self.insert(Offer { edition, file, bytes, whole: Some(manifest.clone()), written }.into());
    }

    fn insert(&self, offer: Arc<Offer>) {
        let mut offers = self.0.lock().unwrap();
        offers.retain(|it| it.edition.digest != offer.edition.digest);
        offers.push(offer);
    }

    fn find(&self, wanted: Edition) -> Option<Arc<Offer>> {
        self.0.lock().unwrap().iter().find(|it| wanted.admits(it.edition)).cloned()
    }

    pub fn answer(&self, link: &mut Link, wanted: Edition, with_bytes: bool) -> io::Result<()> {
        let offer = self.find(wanted);
        link.send::<Answer>(&offer.as_ref().map(|it| (it.edition, it.bytes)))?;
        let Some(offer) = offer.filter(|_| with_bytes) else { return Ok(()) };
        pieces(offer.bytes).try_for_each(|(offset, length)| {
            let mut piece = vec![0; length];
            offer.read(offset, &mut piece)?;
            link.send_bytes(&piece)
        })
    }
}

fn pieces(bytes: u64) -> impl Iterator<Item = (u64, usize)> {
    (0..bytes).step_by(PIECE_BYTES as usize).map(move |at| (at, PIECE_BYTES.min(bytes - at) as usize))
}

impl Sharing {
    /// The manifest, if this sender offers all of it.
    pub fn offered(&self, wanted: Edition) -> Option<Manifest> {
        self.own.as_ref()?.1.offers.find(wanted)?.whole.clone()
    }

    /// From now on, other machines can [fetch](Self::fetch) it from this sender.
    pub fn offer(&self, manifest: &Manifest) {
        self.own.iter().for_each(|(_, holder)| holder.offers.add(manifest));
    }

    /// Copies the manifest from another sender to the path in the cache that `path_for` gives it, and offers it. `None` if
    /// none has a sound one.
    pub fn fetch(
        &self,
        wanted: Edition,
        path_for: impl Fn(&Manifest) -> PathBuf,
        progress: &(dyn Fn(IndexProgress) + Sync),
    ) -> Result<Option<Manifest>, CorpusError> {
        let (own, meter) = (self.own.as_ref().map(|it| it.0), ProgressMeter::new(progress));
        let is_another = |&it: &usize| Some(it) != own && !self.senders[it].ends_with(":0");
        let mut untried = Vec::from_iter((0..self.senders.len()).filter(is_another));
        let ancestors = std::iter::successors(own, |&it| (it > 0).then_some(it / 2));
        // Any edition is asked for only to make up for a loss, and then no other sender is about to fetch it.
        let mut parent = ancestors.filter(|_| wanted != Edition::any(wanted.digest)).find(is_another);
        while !self.is_withdrawn() {
            let of_the_parent = parent.take().and_then(|it| Some((it, self.await_offer(it, wanted)?)));
            let Some((sender, link)) = of_the_parent.or_else(|| self.first_offer(&untried, wanted)) else {
                break;
            };
            untried.retain(|&it| it != sender);
            let draft = needed_work(Download::begin)?;
            if let Some(manifest) = self.download(link, wanted, &draft, &meter)? {
                let path = path_for(&manifest);
                draft.finish_as(&path)?;
                return Manifest::open(&path).inspect(|it| self.offer(it)).map(Some);
            }
        }
        Ok(None)
    }

    fn is_withdrawn(&self) -> bool {
        self.own.as_ref().is_some_and(|(_, holder)| holder.parts.is_closed())
    }

    fn await_offer(&self, sender: usize, wanted: Edition) -> Option<Link> {
        let (mut link, began) = (self.dial(sender).ok()?, Instant::now());
        while !has_an_offer(&mut link, wanted).ok()? {
            if began.elapsed() >= PARENT_BEGINS_WITHIN {
                return None;
            }
            thread::sleep(ASK_AGAIN_AFTER);
        }
        Some(link)
    }

    /// Asks all at once, so that those which are silent cost one wait together, and none if another has an offer.
    fn first_offer(&self, senders: &[usize], wanted: Edition) -> Option<(usize, Link)> {
        let (send, offers) = mpsc::channel();
        for &sender in senders {
            let (sharing, send) = (self.clone(), send.clone());
            reshuffle_threads::spawn(move || {
                if let Ok(mut link) = sharing.dial(sender)
                    && has_an_offer(&mut link, wanted).unwrap_or(false)
                {
                    _ = send.send((sender, link));
                }
            });
        }
        drop(send);
        offers.recv_timeout(SILENT_AFTER).ok()
    }

    fn dial(&self, sender: usize) -> io::Result<Link> {
        Link::dial(&self.senders[sender], &self.guard, &Hello::new(None))
    }

    /// Fails only over this machine's disk. `None` if the other machine breaks off, or its copy is damaged.
    fn download(
        &self,
        mut link: Link,
        wanted: Edition,
        Download { file, path }: &Download,
        meter: &ProgressMeter,
    ) -> Result<Option<Manifest>, CorpusError> {
        let answer = link.send(&Request::Manifest(wanted)).and_then(|()| link.receive::<Answer>());
        let Ok(Some((edition, bytes))) = answer else { return Ok(None) };
        let offer = Arc::new(Offer {
            edition,
            file: file.clone(),
            bytes,
            whole: None,
            written: (Some(0).into(), Condvar::new()),
        });
        let offers = self.own.as_ref().map(|(_, holder)| &holder.offers);
        offers.inspect(|it| it.insert(offer.clone()));
        meter.begin(IndexStage::Writing, 1, bytes);
        let mut receive = || {
            for (offset, length) in pieces(bytes) {
                let Some(piece) = link.receive_bytes(length).ok().filter(|_| !self.is_withdrawn()) else {
                    return Ok(None);
                };
                needed_write(path, || offer.file.write_all_at(&piece, offset))?;
                offer.note_written(Some(offset + length as u64));
                meter.add(0, length as u64);
            }
            let is_sound =
                |it: &Manifest| if it.is_view() { it.verify_view() } else { it.verify_entries() }.is_ok();
            Ok(Manifest::open(path).ok().filter(|it| wanted.admits(it.edition()) && is_sound(it)))
        };
        let outcome = receive();
        if !matches!(outcome, Ok(Some(_))) {
            offer.note_written(None);
            offers.inspect(|it| it.0.lock().unwrap().retain(|it| !Arc::ptr_eq(it, &offer)));
        }
        outcome.map_err(CorpusError::writing(path))
    }
}

fn has_an_offer(link: &mut Link, wanted: Edition) -> io::Result<bool> {
    link.send(&Request::Offer(wanted))?;
    Ok(link.receive::<Answer>()?.is_some())
}
