//! One epoch's samples, read straight from the worker's data file and checked against their hashes.

use std::{
    fs::File,
    io,
    mem::MaybeUninit,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use reshuffle_direct::Reader;
use reshuffle_list::ListEntry;
use reshuffle_plan::{
    Epoch, JobId, Membership,
    grid::{ChangeSummary, DroppedCells, StepTable},
    hash::{self, hash_each},
};
use reshuffle_wire::local::{
    Entry, Lease, Reads, Refusal, Request, Response, RestHeader, SliceHeader, ValidationRequest,
};

use crate::{
    cold::{Coldness, LONG_SAMPLE_BYTES},
    edition::Edition,
    error::ClientError,
    exchange::Exchange,
    files::{Files, OpenFiles},
    fork::between_forks,
    hints::Hints,
    lists::Lists,
    pace::Pace,
    ready::{Extent, ReadySample, read_extents, total_bytes},
    wait::{OnWait, keep_waiting},
};

/// How often the worker may vouch for a copy that we then cannot read before we stop believing it.
const MAX_LOCATES: u32 = 8;
/// The pause before asking again. It grows with each attempt, so that a worker has time to notice that its
/// file was deleted.
const LOCATE_PAUSE: Duration = Duration::from_millis(50);

/// The longest that a discard holds a trainer up. It is only advice.
const DISCARD_TIMEOUT: Duration = Duration::from_secs(1);

const POSITIONS_PER_DISCARD: usize = 16_384;

/// A worker's samples for one epoch, in training order; or its part of the validation split.
#[derive(Debug)]
pub struct Slice {
    socket: PathBuf,
    pub(crate) header: SliceHeader,
    edition: Edition,
    lists: Arc<Lists>,
    files: OpenFiles,
    hints: Arc<Hints>,
    pace: Pace,
}

impl Slice {
    /// How long a read waits for a sample to arrive or be repaired, or for its worker to come back.
    pub const READ_TIMEOUT: Duration = Duration::from_secs(600);

    /// The slice that another process was given, without asking for any epoch. `later_drops` is the length of its
    /// [`DroppedCells::later`].
    pub fn reopen(
        socket: &Path,
        lease: Lease,
        later_drops: usize,
        timeout: Option<Duration>,
        on_wait: OnWait,
    ) -> Result<Self, ClientError> {
        let exchange = Exchange::new(socket, "the slice".into(), timeout, on_wait);
        let mut slice = Self::request(socket, exchange, &Request::Reopen { lease })?;
        if slice.header.dropped.later.len() < later_drops {
            return Err(Refusal::Expired.into());
        }
        slice.header.dropped.later.truncate(later_drops);
        slice.edition = Edition::of(&slice.header);
        Ok(slice)
    }

    pub(crate) fn request(socket: &Path, mut exchange: Exchange, ask: &Request) -> Result<Self, ClientError> {
        let Response::Slice(header) = exchange.ask(ask)? else { return Err(exchange.protocol_error()) };
        let lists = Arc::default();
        let slice = Self {
            socket: socket.into(),
            edition: Edition::of(&header),
            hints: Hints::new(&header, &lists),
            pace: Pace::new(header.count as usize),
            header,
            lists,
            files: OpenFiles::default(),
        };
        slice.take_list(&mut exchange).map(|()| slice)
    }

    fn take_list(&self, exchange: &mut Exchange) -> Result<(), ClientError> {
        exchange.take_list(self.header.count).map(|list| list.into_iter().for_each(|it| self.lists.add(it)))
    }

    pub fn len(&self) -> usize {
        self.edition.len()
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn epoch(&self) -> Epoch {
        self.header.epoch
    }

    pub fn members(&self) -> &Membership {
        &self.header.members
    }

    pub fn job(&self) -> JobId {
        self.header.job
    }

    pub fn worker(&self) -> &str {
        &self.header.worker
    }

    pub fn changes(&self) -> &ChangeSummary {
        &self.header.changes
    }

    /// The mixes of the launch that has handed it out.
    pub fn schedule(&self) -> Option<&reshuffle_plan::grid::Schedule> {
        self.header.schedule.as_ref()
    }

    /// The lease file says what has changed by now. See [`LeaseNote`](reshuffle_wire::local::LeaseNote).
    pub fn lease_file(&self) -> &Path {
        &self.header.lease_file
    }

    pub fn corpus_samples(&self) -> u64 {
        self.header.corpus_samples
    }

    /// Present if the slice is part of the rest of an epoch.
    pub fn rest(&self) -> Option<&RestHeader> {
        self.header.rest.as_ref()
    }

    /// The cells of [`Self::steps`] whose samples were dropped. This slice has none of them.
    pub fn dropped(&self) -> &DroppedCells {
        &self.header.dropped
    }

    /// Present for the training slice of a job with readers. It is the release's, so later drops are no holes in it.
    pub fn steps(&self) -> Option<&StepTable> {
        self.header.steps.as_ref()
    }

    pub fn lease(&self) -> Lease {
        self.header.lease
    }

    pub fn socket(&self) -> &Path {
        &self.socket
    }

    /// The sample's key. After an early start it waits for the sample, which brings it.
    pub fn key(&self, position: usize, on_wait: OnWait) -> Result<&[u8], ClientError> {
        Ok(self.named(position, on_wait)?.key)
    }

    /// The BLAKE3 hash of the sample as it is stored. It waits as [`Slice::key`] does.
    pub fn hash(&self, position: usize, on_wait: OnWait) -> Result<&[u8; 32], ClientError> {
        Ok(self.named(position, on_wait)?.hash)
    }

    /// The sample's bytes, verified, and decompressed if they were stored compressed.
    pub fn read(&self, position: usize) -> Result<Vec<u8>, ClientError> {
        let stored = self.read_stored(position, &mut keep_waiting)?;
        Ok(self.decompress(position, &stored)?.unwrap_or(stored))
    }

    fn read_stored(&self, position: usize, on_wait: OnWait) -> Result<Vec<u8>, ClientError> {
        let mut stored = vec![0; self.size(position, on_wait)?];
        self.read_into(position, &mut stored, on_wait).map(|()| stored)
    }

    /// The original of what [`Slice::read_into`] gave, or `None` if that is the original.
    pub fn decompress(&self, position: usize, stored: &[u8]) -> Result<Option<Vec<u8>>, ClientError> {
        let key = self.key(position, &mut keep_waiting)?;
        reshuffle_compression::decompress(key, stored).map_err(|cause| self.unreadable(key, cause))
    }

    /// The length of what [`Slice::read`] gives. It waits as [`Slice::key`] does. The sample is read only if it may be
    /// compressed and its worker has no note of its length, as when version 0.2.0 stored it.
    pub fn original_size(&self, position: usize, on_wait: OnWait) -> Result<usize, ClientError> {
        let ListEntry { key, original_size, .. } = self.named(position, on_wait)?;
        if let Some(size) = original_size {
            return Ok(size as usize);
        }
        let stored = self.read_stored(position, on_wait)?;
        let size = reshuffle_compression::original_size(key, &stored)
            .map_err(|cause| self.unreadable(key, cause))?;
        Ok(size.unwrap_or(stored.len()))
    }

    /// The sample's length as it is stored. It waits as [`Slice::key`] does.
    pub fn size(&self, position: usize, on_wait: OnWait) -> Result<usize, ClientError> {
        let size = total_bytes(&self.entry(position, on_wait)?.extents);
        size.ok_or_else(|| ClientError::Protocol { socket: self.socket.clone() })
    }

    /// The sample's key and stored length, if they are known without waiting.
    pub fn peek(&self, position: usize) -> Option<(&[u8], usize)> {
        let entry = self.listed(position).ok()??;
        Some((entry.key, total_bytes(&entry.extents)?))
    }

    /// The first of these samples, up to one that would have to wait for the worker, or that would bring several over
    /// `most_bytes`.
    pub fn ready(&self, positions: &[usize], most_bytes: usize) -> Vec<ReadySample<'_>> {
        let (mut ready, mut bytes) = (Vec::with_capacity(positions.len()), 0_usize);
        let known = positions.iter().filter(|&&position| position < self.len());
        self.lists.prefetch(known.map(|&position| self.edition.in_release(position)));
        for sample in positions.iter().map_while(|&it| ReadySample::new(it, self.listed(it).ok()??)) {
            bytes = bytes.saturating_add(sample.bytes_in_memory());
            if bytes > most_bytes && !ready.is_empty() {
                break;
            }
            ready.push(sample);
        }
        ready
    }

    /// As [`Slice::read_into`] and then [`Slice::decompress`] for each, but hashed together. It never waits: it stops at the
    /// first that fails, which is left for `read_into` to repair or explain.
    pub fn read_ready(
        &self,
        samples: &[ReadySample],
        buffers: Vec<&mut [MaybeUninit<u8>]>,
    ) -> Vec<Option<Vec<u8>>> {
        let originals = self.read_early(samples, buffers, None);
        self.count_reads(samples[..originals.len()].last().map(ReadySample::position), originals.len());
        originals
    }

    /// Tells the worker how far and how fast this process reads, when [`Pace`] says so.
    pub(crate) fn count_reads(&self, last_position: Option<usize>, samples: usize) {
        if let Some(position) = last_position.filter(|_| !self.header.is_validation())
            && let Some((samples, over)) = self.pace.add(samples as u32, self.len() - position - 1)
        {
            let (position, slice_samples) = (position as u32 + 1, self.len() as u32);
            let reads = Reads { lease: self.lease(), samples, over, position, slice_samples };
            self.advise("a count of reads", &Request::Reads(reads));
        }
    }

    /// As [`Self::read_ready`], for samples that count as read only once they are handed over. With a `device`, long samples
    /// that the cache lacks are read from that.
    pub(crate) fn read_early(
        &self,
        samples: &[ReadySample],
        mut buffers: Vec<&mut [MaybeUninit<u8>]>,
        device: Option<(&Coldness, &mut Option<Reader>)>,
    ) -> Vec<Option<Vec<u8>>> {
        let mut stored = Vec::with_capacity(samples.len());
        self.with_leased_files(|files| {
            // A wait starts the hints only once reading from the device has had its chance.
            let (are_filled, warm) = match device {
                Some((coldness, reader)) if coldness.is_cold() => {
                    (coldness.read(reader, files, samples, &mut buffers), None)
                }
                device => (Vec::new(), device.map(|(coldness, _)| coldness)),
            };
            let reads = samples.iter().zip(buffers).enumerate();
            stored.extend(reads.map_while(|(number, (it, buffer))| match warm {
                // SAFETY: the device has filled all of it.
                _ if are_filled.get(number) == Some(&true) => Some(unsafe { buffer.assume_init_ref() }),
                Some(coldness) if it.size() >= LONG_SAMPLE_BYTES => {
                    read_extents(&files.data, it.extents(), buffer, Some(&|| coldness.note_miss())).ok()
                }
                _ => self.read_at(it.position(), &files.data, it.extents(), buffer).ok(),
            }));
        });
        let hashed = samples.iter().zip(hash_each(&stored)).zip(stored);
        Vec::from_iter(hashed.map_while(|((sample, found), stored)| {
            let stored = is_match(&found, sample.hash()).then_some(stored)?;
            reshuffle_compression::decompress(sample.key(), stored).ok()
        }))
    }

    /// As [`Slice::ready`], but none if the lease has ended. Samples that were read some time ago are handed over only
    /// if they are still ready, since they may have been dropped meanwhile.
    pub fn still_ready(&self, positions: &[usize]) -> Vec<ReadySample<'_>> {
        self.with_leased_files(|_| self.ready(positions, usize::MAX)).unwrap_or_default()
    }

    /// Fills the buffer with a sample's stored bytes, unverified. Reads that wait for the disk start the hints.
    fn read_at<'b>(
        &self,
        position: usize,
        data: &File,
        extents: &[Extent],
        buffer: &'b mut [MaybeUninit<u8>],
    ) -> io::Result<&'b [u8]> {
        let position = self.edition.in_release(position);
        self.hints.note_read(position);
        let on_wait: &dyn Fn() = &|| self.hints.note_wait(position);
        let is_watched = Hints::watches(position, buffer.len());
        read_extents(data, extents, buffer, is_watched.then_some(on_wait))
    }

    /// Absent unless the lease file allows reading this slice.
    fn with_leased_files<T>(&self, read: impl FnOnce(&Files) -> T) -> Option<T> {
        between_forks(|| {
            let files = self.files.recent(&self.header).ok()?;
            files.allow(&self.header).then(|| read(&files))
        })
    }

    /// Fills `buffer`, which must be exactly [`Slice::size`] long, with the verified sample as it is stored.
    /// A damaged copy is repaired first. After an error the buffer's contents mean nothing.
    pub fn read_into(&self, position: usize, buffer: &mut [u8], on_wait: OnWait) -> Result<(), ClientError> {
        // SAFETY: only the file's bytes are written to it, so it stays initialised.
        let buffer = unsafe { &mut *(std::ptr::from_mut(buffer) as *mut [MaybeUninit<u8>]) };
        self.read_into_uninit(position, buffer, on_wait)
    }

    /// As [`Slice::read_into`]. If it succeeds, it has written all of `buffer`.
    pub fn read_into_uninit(
        &self,
        position: usize,
        buffer: &mut [MaybeUninit<u8>],
        on_wait: OnWait,
    ) -> Result<(), ClientError> {
        self.read_or_repair(position, buffer, on_wait).inspect(|()| self.count_reads(Some(position), 1))
    }

    fn read_or_repair(
        &self,
        position: usize,
        buffer: &mut [MaybeUninit<u8>],
        on_wait: OnWait,
    ) -> Result<(), ClientError> {
        let entry = self.entry(position, on_wait)?;
        let read =
            |files: &Files| verify(self.read_at(position, &files.data, &entry.extents, buffer)?, entry.hash);
        if entry.is_readable && matches!(self.with_leased_files(read), Some(Ok(()))) {
            return Ok(());
        }
        // The lease file of a restarting worker may lag, so only the worker itself can refuse us.
        let mut exchange = self.repair_exchange(entry.key, on_wait);
        let mut outcome = Ok(());
        for attempt in 0..MAX_LOCATES {
            std::thread::sleep(LOCATE_PAUSE * attempt);
            let extents = self.locate(position, &mut exchange)?;
            outcome = between_forks(|| {
                let data = File::open(&self.header.data_file)?;
                verify(read_extents(&data, &extents, buffer, None)?, entry.hash)
            });
            if outcome.is_ok() {
                break;
            }
        }
        outcome.map_err(|cause| self.unreadable(entry.key, cause))
    }

    /// Tells the worker that no local trainer expects to read these positions again in this epoch, so that it
    /// may use their room for the next. A worker that is down misses this, which costs only that room.
    ///
    /// With no positions, it says that discards will follow.
    pub fn discard(&self, positions: impl IntoIterator<Item = usize>) -> Result<(), ClientError> {
        let checked = positions.into_iter().map(|position| self.check(position).map(|()| position));
        let checked = checked.collect::<Result<Vec<_>, _>>()?;
        let released = checked.into_iter().flat_map(|position| self.edition.with_those_left_out(position));
        let released = Vec::from_iter(released.map(|it| it as u32));
        for batch in released.chunks(POSITIONS_PER_DISCARD).chain(released.is_empty().then_some(&[][..])) {
            if !self.advise("a discard", &Request::Discard { lease: self.lease(), positions: batch.into() }) {
                break;
            }
        }
        Ok(())
    }

    /// Tells the worker that the positions from `first` on fill holes, from the end backwards. With rounds, their reads
    /// then do not wait for their round. A worker that restarts forgets it.
    pub fn announce_fillers(&self, first: usize) -> Result<(), ClientError> {
        self.check(first)?;
        let first = self.edition.in_release(first) as u32;
        self.advise("a note of fillers", &Request::Fillers { lease: self.lease(), first });
        Ok(())
    }

    /// Returns whether it was sent.
    fn advise(&self, goal: &str, request: &Request) -> bool {
        Exchange::new(&self.socket, goal.into(), Some(DISCARD_TIMEOUT), &mut keep_waiting).send_once(request)
    }

    /// Closes the files that are kept open between reads. A forked child inherits those, but not the thread
    /// that would close them.
    pub fn close_files(&self) {
        self.files.close();
        self.pace.forget();
    }

    fn unreadable(&self, key: &[u8], cause: io::Error) -> ClientError {
        let (key, file) = (String::from_utf8_lossy(key).into(), self.header.data_file.clone());
        ClientError::Unreadable { key, file, cause }
    }

    fn check(&self, position: usize) -> Result<(), ClientError> {
        if position < self.len() {
            Ok(())
        } else {
            Err(ClientError::OutOfRange { position, len: self.len() })
        }
    }

    fn listed(&self, position: usize) -> Result<Option<ListEntry<'_>>, ClientError> {
        self.check(position)?;
        self.lists
            .get(self.edition.in_release(position))
            .map_err(|cause| ClientError::Unmappable { socket: self.socket.clone(), cause })
    }

    /// Waits for the sample if it is not in the list yet.
    fn entry(&self, position: usize, on_wait: OnWait) -> Result<ListEntry<'_>, ClientError> {
        self.entry_by(|lease, position| Request::Await { lease, position }, position, on_wait)
    }

    /// As [`Self::entry`], for a sample that may never be read.
    fn named(&self, position: usize, on_wait: OnWait) -> Result<ListEntry<'_>, ClientError> {
        self.entry_by(|lease, position| Request::Name { lease, position }, position, on_wait)
    }

    fn entry_by(
        &self,
        request: fn(Lease, u32) -> Request,
        position: usize,
        on_wait: OnWait,
    ) -> Result<ListEntry<'_>, ClientError> {
        if let Some(entry) = self.listed(position)? {
            return Ok(entry);
        }
        let released = self.edition.in_release(position);
        let goal = format!("sample {position} of epoch {}", self.epoch());
        let mut exchange = Exchange::new(&self.socket, goal, Some(Self::READ_TIMEOUT), on_wait);
        let request = self.in_validation(position).unwrap_or(request(self.lease(), released as u32));
        let (Response::Listed(entry) | Response::Located(entry)) = exchange.ask(&request)? else {
            return Err(exchange.protocol_error());
        };
        self.take_list(&mut exchange)?;
        if self.listed(position)?.is_none() {
            self.lists.add_unlisted(released, self.header.count as usize, entry);
        }
        self.listed(position)?.ok_or_else(|| exchange.protocol_error())
    }

    fn repair_exchange<'a>(&'a self, key: &[u8], on_wait: OnWait<'a>) -> Exchange<'a> {
        let goal = format!("sample {:?}", String::from_utf8_lossy(key));
        Exchange::new(&self.socket, goal, Some(Self::READ_TIMEOUT), on_wait)
    }

    /// The request for one sample, if this is a validation part.
    fn in_validation(&self, position: usize) -> Option<Request> {
        let members = self.header.is_validation().then(|| self.header.members.clone())?;
        Some(Request::Validation(ValidationRequest {
            members: Some(members),
            position: Some(position as u32),
        }))
    }

    /// Asks the worker where a good copy lies, which it fetches if need be.
    fn locate(&self, position: usize, exchange: &mut Exchange) -> Result<Vec<Extent>, ClientError> {
        let request = self.in_validation(position).unwrap_or(Request::Locate {
            lease: self.lease(),
            position: self.edition.in_release(position) as u32,
        });
        let Response::Located(Entry { extents: Some(extents), .. }) = exchange.ask(&request)? else {
            return Err(exchange.protocol_error());
        };
        self.take_list(exchange)?;
        Ok(extents.into_vec())
    }
}

fn verify(stored: &[u8], expected: &[u8; 32]) -> io::Result<()> {
    if is_match(&hash::hash(stored), expected) {
        Ok(())
    } else {
        Err(io::Error::other("it keeps failing its hash"))
    }
}

fn is_match(found: &[u8; 32], expected: &[u8; 32]) -> bool {
    found == expected
}
