//! Reads each sample from the nearest place that has it: this machine's staging folder, its file's holder, or the storage.

use std::{
    collections::BTreeMap,
    io,
    ops::Range,
    sync::{Arc, Mutex},
    thread,
    time::{Duration, Instant},
};

use reshuffle_plan::{Label, SampleId};
use reshuffle_samples::{
    Corpus, Demand, ReadError, Reads, Recovery, RemoteCorpus, SampleReader, ShardedCorpus,
};

use super::{
    Sharing, Stripe,
    link::{Hello, Link, Piece, Request, Supply},
    peers::Peer,
    shelf::{Shelf, calls_for_mirrors},
};
use crate::{
    reader::{FileCorpus, FileSample, local_concurrency},
    source::File,
    store_bytes,
};

/// A read that has waited so long for a copy fails for now, so that the job can say what it waits for. That is
/// before the sender would take it for a hang.
const REPORT_AFTER: Duration = Duration::from_secs(25);
const ASK_AGAIN_AFTER: Duration = Duration::from_millis(50);
/// A sender that had none of the loose objects that it was asked for is spared so long.
const NO_MIRRORS_FOR: Duration = Duration::from_secs(5);
/// While trainers wait for mirrors, one byte in so many of the corpus may be read from the store a second time. One more may
/// for every so many that arrive, so that no step waits for the whole download.
const BYTES_AN_EARLY_BYTE: u64 = 16;
const ARRIVALS_AN_EARLY_BYTE: u64 = 64;

/// Reads for a sender that holds all files itself.
pub fn read_alone(corpus: Arc<FileCorpus>) -> Arc<dyn Corpus> {
    if !corpus.may_have_mirrors() {
        return corpus;
    }
    let (peers, lacked_mirrors_at) = (Vec::new(), vec![None].into());
    let others = Others { own: 0, has_others_copies: false, peers, lacked_mirrors_at, early_bytes: 0.into() };
    let has_all_copies = corpus.needs_no_other_copies();
    Arc::new(SharedCorpus {
        shelf: Shelf::new(corpus, Arc::default()),
        place: None,
        others: Some(others),
        has_all_copies,
    })
}

impl Sharing {
    /// Offers this sender's copies to the others, and reads from theirs what it lacks.
    pub(crate) fn read_through(&self, corpus: Arc<FileCorpus>) -> Arc<dyn Corpus> {
        let Some((own, holder)) = &self.own else { return read_alone(corpus) };
        let digest = corpus.digest();
        let shelf = holder.offer(digest, |staging| Shelf::new(corpus.clone(), staging));
        let place = Some((*own as u32, self.senders.len() as u32));
        let has_all_copies = corpus.needs_no_other_copies();
        if has_all_copies && !corpus.may_have_mirrors() {
            return Arc::new(SharedCorpus { shelf, place, others: None, has_all_copies });
        }
        let peers = self.peers(&Hello::new(Some(digest)));
        let lacked_mirrors_at = Mutex::new(vec![None; peers.len()]);
        let is_own = |(path, start)| corpus.deal().holder_at(path, start, |_| true) == Some(*own);
        let has_others_copies = has_all_copies || !corpus.files_with_copies().all(is_own);
        let others = Others { own: *own, has_others_copies, peers, lacked_mirrors_at, early_bytes: 0.into() };
        Arc::new(SharedCorpus { shelf, place, others: Some(others), has_all_copies })
    }
}

pub struct SharedCorpus {
    shelf: Arc<Shelf>,
    /// This sender's number, and how many there are. Absent if it is alone.
    place: Option<(u32, u32)>,
    /// Absent if this sender has all that it needs for good, and only serves.
    others: Option<Others>,
    /// Whether it had a copy of every file at the start, so that reading ahead would gain nothing.
    has_all_copies: bool,
}

struct Others {
    own: usize,
    /// As in a folder that machines share, or one that was filled for another number of senders.
    has_others_copies: bool,
    /// Empty for a sender that is alone.
    peers: Vec<Arc<Peer>>,
    lacked_mirrors_at: Mutex<Vec<Option<Instant>>>,
    /// What was read from the store though its mirror was on its way.
    early_bytes: Mutex<u64>,
}

/// A piece on its way.
struct Wanted<'a> {
    piece: Piece,
    sample: FileSample<'a>,
    state: State,
}

enum State {
    AskHolder,
    /// The file's holder cannot stage it.
    StageHere,
    ReadStorage,
    Done(Result<Vec<u8>, ReadError>),
}

type Answer = Vec<(Supply, Vec<u8>)>;

impl Others {
    fn holder_of(&self, sample: &FileSample) -> usize {
        let is_live = |sender: usize| sender == self.own || !self.peers[sender].is_lost();
        sample.deal().holder_at(sample.path(), sample.copied_bytes().start, is_live).unwrap_or(self.own)
    }

    fn may_be_here(&self, holder: usize) -> bool {
        holder == self.own || self.has_others_copies
    }

    /// Leaves each piece done, or to be read from the storage.
    fn read_copies(&self, shelf: &Arc<Shelf>, wanted: &mut [Wanted]) {
        let lies_in_one = |it: &Wanted| it.piece.offset + it.piece.bytes <= it.sample.part_in_the_copy().end;
        for it in wanted.iter_mut().filter(|it| !lies_in_one(it)) {
            let open = |(piece, sample)| Wanted { piece, sample, state: State::AskHolder };
            let mut parts = Vec::from_iter(shelf.parts_of(it.piece).map(open));
            self.read_pieces(shelf, &mut parts);
            let join = |joined, part: Wanted| match (joined, part.state) {
                (State::Done(Ok(first)), State::Done(Ok(next))) => State::Done(Ok([first, next].concat())),
                (State::Done(Ok(_)), other) | (other, _) => other,
            };
            it.state = match parts.into_iter().fold(State::Done(Ok(Vec::new())), join) {
                State::Done(Ok(bytes)) if bytes.len() as u64 != it.piece.bytes => State::ReadStorage,
                joined => joined,
            };
        }
        self.read_pieces(shelf, wanted);
    }

    /// Likewise, for pieces that each lie in one copy.
    fn read_pieces(&self, shelf: &Arc<Shelf>, wanted: &mut [Wanted]) {
        // The second try needs no pause: this sender may have the copy that a holder lacks.
        let (began, mut has_tried_twice) = (Instant::now(), false);
        for it in wanted.iter().filter(|it| self.may_be_here(self.holder_of(&it.sample))) {
            it.sample.prefetch_copy(it.piece.offset..it.piece.offset + it.piece.bytes);
        }
        while wanted.iter().any(Wanted::is_open) {
            let (mut by_holder, demand) = (BTreeMap::<_, Vec<_>>::new(), shelf.demand());
            for it in wanted.iter_mut().filter(|it| it.is_open()) {
                if let Some(holder) = self.read_here(shelf, it, demand) {
                    by_holder.entry(holder).or_default().push(it);
                }
            }
            self.ask(by_holder, demand);
            if demand == Demand::MostAtOnce {
                self.read_early(&shelf.corpus, wanted);
            }
            let mut open = wanted.iter_mut().filter(|it| it.is_open()).peekable();
            if began.elapsed() >= REPORT_AFTER {
                open.for_each(|it| {
                    let line = match it.sample.is_staged() {
                        true => format!("{} is still being staged; wait for that", it.sample.name()),
                        false => format!("a sender is still downloading {}; wait for that", it.sample.name()),
                    };
                    it.state = State::Done(Err(ReadError::new(Recovery::Retry, line)));
                });
            } else if open.peek().is_some() && std::mem::replace(&mut has_tried_twice, true) {
                thread::sleep(ASK_AGAIN_AFTER);
            }
        }
    }

    /// Leaves the pieces that wait for mirrors to the storage, in order, as far as the budget for that goes.
    fn read_early(&self, corpus: &FileCorpus, wanted: &mut [Wanted]) {
        let own_bytes = corpus.bytes() / self.peers.len().max(1) as u64;
        let budget = own_bytes / BYTES_AN_EARLY_BYTE + store_bytes() / ARRIVALS_AN_EARLY_BYTE;
        let mut spent = self.early_bytes.lock().unwrap();
        // A batch leaves only when it is whole, so it is not cut short.
        if *spent < budget {
            for it in wanted.iter_mut().filter(|it| it.is_open() && !it.sample.is_staged()) {
                (it.state, *spent) = (State::ReadStorage, *spent + it.piece.bytes);
            }
        }
    }

    /// Returns the sender to ask, if it is another's to supply.
    fn read_here(&self, shelf: &Arc<Shelf>, wanted: &mut Wanted, demand: Demand) -> Option<usize> {
        let Wanted { piece, sample, state } = wanted;
        let holder = if matches!(state, State::StageHere) { self.own } else { self.holder_of(sample) };
        let lacks_mirrors = || {
            sample.is_whole_file()
                && self.lacked_mirrors_at.lock().unwrap()[holder]
                    .is_some_and(|at| at.elapsed() < NO_MIRRORS_FOR)
        };
        let held = (self.may_be_here(holder) && sample.has_copy()).then(|| vec![0; piece.bytes as usize]);
        if let Some(bytes) =
            held.and_then(|mut bytes| sample.read_copy(piece.offset, &mut bytes).then_some(bytes))
        {
            *state = State::Done(Ok(bytes));
        } else if !sample.is_staged() && (!shelf.corpus.is_worth_mirrors() || lacks_mirrors()) {
            *state = State::ReadStorage;
        } else if holder != self.own {
            return Some(holder);
        } else {
            match shelf.want(sample, *piece, demand) {
                Ok(Supply::Absent) => *state = State::ReadStorage,
                Ok(_) => {}
                Err(error) => *state = State::Done(Err(error)),
            }
        }
        None
    }

    /// All requests leave before the first answer is awaited, so the holders read side by side.
    fn ask(&self, by_holder: BTreeMap<usize, Vec<&mut Wanted>>, demand: Demand) {
        let request = if calls_for_mirrors(demand) { Request::Read } else { Request::ReadFew };
        let send = |(holder, wanted): (usize, Vec<_>)| {
            let pieces = Vec::from_iter(wanted.iter().map(|it: &&mut Wanted| it.piece));
            let link = self.peers[holder].take_idle();
            let link = link.and_then(|mut link| link.send(&request(pieces.clone())).ok().map(|()| link));
            (holder, wanted, pieces, link)
        };
        for (holder, wanted, pieces, link) in Vec::from_iter(by_holder.into_iter().map(send)) {
            let peer = &self.peers[holder];
            let answer = link.and_then(|link| peer.finish(link, |link| receive(link, &pieces)).ok());
            let anew =
                |link: &mut Link| link.send(&request(pieces.clone())).and_then(|()| receive(link, &pieces));
            let Some(answer) = answer.or_else(|| peer.call(anew)) else { continue };
            if answer.len() > 1 && answer.iter().all(|(supply, _)| *supply == Supply::Absent) {
                self.lacked_mirrors_at.lock().unwrap()[holder] = Some(Instant::now());
            }
            for (wanted, (supply, bytes)) in wanted.into_iter().zip(answer) {
                wanted.state = match supply {
                    Supply::Held => State::Done(Ok(bytes)),
                    Supply::Later => State::AskHolder,
                    Supply::Absent if wanted.sample.is_staged() => State::StageHere,
                    Supply::Absent => State::ReadStorage,
                };
            }
        }
    }
}

fn receive(link: &mut Link, pieces: &[Piece]) -> io::Result<Answer> {
    let supplies: Vec<Supply> = link.receive()?;
    if supplies.len() != pieces.len() {
        return Err(io::ErrorKind::InvalidData.into());
    }
    let with_bytes = |(supply, piece): (Supply, &Piece)| {
        Ok((supply, link.receive_bytes(if supply == Supply::Held { piece.bytes as usize } else { 0 })?))
    };
    supplies.into_iter().zip(pieces).map(with_bytes).collect()
}

impl Wanted<'_> {
    fn is_open(&self) -> bool {
        matches!(self.state, State::AskHolder | State::StageHere)
    }
}

/// A sample whose bytes may have to come from another sender.
struct SharedSample<'a> {
    corpus: &'a SharedCorpus,
    sample: SampleId,
    found: FileSample<'a>,
}

impl SampleReader for SharedSample<'_> {
    fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        if self.corpus.has_all_copies && !into.is_empty() && self.found.read_copy(offset, into) {
            return Ok(());
        }
        let (SharedCorpus { shelf, others, .. }, piece) =
            (self.corpus, Piece { sample: self.sample, offset, bytes: into.len() as u64 });
        let sample = shelf.corpus.find_at(self.sample, offset)?.1;
        sample.check_range(offset, into.len())?;
        let mut wanted = [Wanted { piece, sample, state: State::AskHolder }];
        others.iter().for_each(|others| others.read_copies(shelf, &mut wanted));
        match wanted {
            [Wanted { state: State::Done(bytes), .. }] => bytes.map(|bytes| into.copy_from_slice(&bytes)),
            [Wanted { sample, .. }] => Ok(sample.read_by_name(offset, into)?),
        }
    }

    fn original_size(&self) -> Option<u64> {
        self.found.original_size()
    }

    fn prefetch(&self, bytes: Range<u64>) {
        if self.corpus.has_all_copies {
            self.found.prefetch_copy(bytes);
        }
    }
}

impl SharedCorpus {
    /// This sender's number, and how many there are. Absent if it is alone.
    pub fn place(&self) -> Option<(u32, u32)> {
        self.place
    }

    pub fn is_copying(&self, key: &[u8]) -> bool {
        self.shelf.is_coming(key)
    }

    /// Whether another sender is to mirror the sample's file, so that a range of it would read the store twice.
    pub fn is_left_to_its_holder(&self, sample: &FileSample) -> bool {
        let is_anothers = self.others.as_ref().is_some_and(|it| it.holder_of(sample) != it.own);
        is_anothers && calls_for_mirrors(self.shelf.demand()) && self.shelf.corpus.is_worth_mirrors()
    }

    /// Has the sample's file mirrored, if the demand calls for that. Returns whether a mirror is on its way.
    pub fn want_mirror(&self, sample: &FileSample, id: SampleId) -> bool {
        _ = self.shelf.want(
            sample,
            Piece { sample: id, offset: 0, bytes: sample.part_in_the_copy().end },
            self.shelf.demand(),
        );
        self.is_copying(&sample.copy_key())
    }
}

impl Corpus for SharedCorpus {
    fn digest(&self) -> [u8; 32] {
        self.shelf.corpus.digest()
    }

    fn label(&self, sample: SampleId) -> Result<Label, ReadError> {
        self.shelf.corpus.label(sample)
    }

    fn original_size(&self, sample: SampleId) -> Result<u64, ReadError> {
        self.shelf.corpus.original_size(sample)
    }

    fn read_at(&self, label: &Label, offset: u64, into: &mut [u8]) -> Result<(), ReadError> {
        let found = self.shelf.corpus.find(label.sample)?.1;
        SharedSample { corpus: self, sample: label.sample, found }.read_at(offset, into)
    }

    fn open(&self, sample: SampleId) -> Result<(Label, Box<dyn SampleReader + '_>), ReadError> {
        match self.others {
            Some(_) => {
                let (label, found) = self.shelf.corpus.find(sample)?;
                Ok((label, Box::new(SharedSample { corpus: self, sample, found })))
            }
            None => self.shelf.corpus.open(sample),
        }
    }

    /// The wrong bytes may have come from any copy, so only the storage's own are blamed on the corpus.
    fn changed(&self, label: &Label) -> ReadError {
        let (Some(others), Ok((_, sample))) = (&self.others, self.shelf.corpus.find(label.sample)) else {
            return self.shelf.corpus.changed(label);
        };
        let was_damaged_here = self.shelf.check(label.sample);
        let parts = self.shelf.parts_of(Piece { sample: label.sample, offset: 0, bytes: label.size });
        let holders = parts.map(|(_, it)| others.holder_of(&it)).filter(|&it| it != others.own);
        for holder in holders.filter(|_| sample.is_staged() || self.shelf.corpus.is_worth_mirrors()) {
            others.peers[holder]
                .call(|link| link.send(&Request::Check(label.sample)).and_then(|()| link.receive::<()>()));
        }
        let in_storage = || sample.hash_by(|offset, into| sample.read_by_name(offset, into).is_ok());
        if sample.is_staged() || was_damaged_here || in_storage() == Some(label.hash) {
            let line = format!(
                "a sender's copy of {} is damaged, and is being made again; check the senders' disks if this happens often",
                sample.name()
            );
            return ReadError::new(Recovery::Retry, line);
        }
        self.shelf.corpus.changed(label)
    }

    fn note_dropped(&self, sample: SampleId) {
        self.shelf.corpus.note_dropped(sample);
    }

    fn expect_reads(&self, demand: Demand) {
        let (corpus, senders) = (&self.shelf.corpus, self.place.map_or(1, |it| u64::from(it.1)));
        let Some(others) = &self.others else { return };
        // A mirror comes through one port, whereas all senders can take ranges of a file that is far over a share.
        let is_small = |it: &Stripe| it.bytes.end - it.bytes.start <= corpus.bytes() / senders * 3 / 2;
        let own_of = |file: &File| {
            let own = corpus
                .deal()
                .stripes_of(file)
                .into_iter()
                .filter(|it| it.holder == others.own && is_small(it));
            Vec::from_iter(own.map(|it| (file.clone(), it.bytes)))
        };
        let files = corpus.shards_worth_mirrors().filter(|_| demand == Demand::AllSoon);
        self.shelf.expect(demand, files.flat_map(own_of).collect());
    }

    fn in_shards(self: Arc<Self>) -> Option<Arc<dyn ShardedCorpus>> {
        self.shelf.corpus.clone().shards(Some(self))
    }

    fn useful_concurrency(&self) -> usize {
        self.shelf.corpus.useful_concurrency().max(local_concurrency())
    }

    fn is_on_disk(&self) -> bool {
        self.others.is_none() && self.shelf.corpus.is_on_disk()
    }

    fn remote(&self) -> Option<&dyn RemoteCorpus> {
        match self.others {
            Some(_) => (!self.has_all_copies).then_some(self),
            None => self.shelf.corpus.remote(),
        }
    }
}

impl RemoteCorpus for SharedCorpus {
    /// Waits for other senders, which are near, but not for a store.
    fn read_ahead(&self, samples: &[SampleId], done: Box<dyn FnOnce(Reads) + Send>) {
        let (corpus, mut wanted, mut last) = (&self.shelf.corpus, Vec::new(), None);
        for &id in samples {
            match corpus.find(id) {
                Ok((label, sample)) => {
                    let piece = Piece { sample: id, offset: 0, bytes: label.size };
                    wanted.push(Wanted { piece, sample, state: State::AskHolder });
                }
                Err(error) => {
                    last = Some(Err(error.into()));
                    break;
                }
            }
        }
        self.others.iter().for_each(|others| others.read_copies(&self.shelf, &mut wanted));
        let mut from_store = Vec::new();
        let read = |Wanted { piece, sample, state }| match state {
            State::Done(read) => Some(read),
            _ if corpus.is_in_a_store() => {
                from_store.push(piece.sample);
                None
            }
            _ => {
                let mut bytes = vec![0; piece.bytes as usize];
                Some(SampleReader::read_at(&sample, 0, &mut bytes).map(|()| bytes))
            }
        };
        let reads = Vec::from_iter(wanted.into_iter().map(read).chain(last.map(Some)));
        // The store's reads end at their first error.
        let merge = move |stored: Reads| {
            let mut stored = stored.into_iter();
            done(reads.into_iter().map_while(|read| read.or_else(|| stored.next())).collect())
        };
        if from_store.is_empty() {
            merge(Vec::new())
        } else {
            corpus.read_ahead(&from_store, Box::new(merge))
        }
    }
}
